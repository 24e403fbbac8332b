# The Go library did not retry after its clock was found to be fast

**The Go library follows the protocol's rule for a fast clock, and a conformance case holds every library to it.**

**How it showed.** In [the unreleased work](../runs/unreleased-work.md), by comparing the libraries. After `id_from_future`, Go failed the batch where the others correct the
clock and send it under a new ID. It also measured its clock's lead by any description, however late that came, so it could date its IDs too early.

**Cause.** The library took the lead from every report of cluster time, and had no retry.

**Fix.** It believes its wall clock until an ID is refused, and measures the lead only by a prompt report. It replaces the ID once, and only if no copy can have run.

**Tests.** `conformance/fast_clock.rs`, and three tests in `sdk/go/kore/call_test.go`. One of those expected IDs to be corrected before any refusal, and now
expects that after one.

**Cost.** None.
