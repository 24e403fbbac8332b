# An attempt at bug 3552 let a bad event block its partition

**It is fixed by undoing that attempt. No release had it.**

**Who found it.** An independent test of the attempt at [bug 3552](bug-3552-second-client-hides-an-outage.md), in Python, TypeScript and Rust.

**How it showed.** On a healthy cluster, a handler opened a client of its own, and began a lookup while it parsed its event. The event was bad, and that failure cancelled the lookup. With two attempts allowed, the handler ran 17 times in 12 s, and no dead letter came.

**Cause.** The second client's calls counted for the handler. One that was cancelled before it was sent, or whose client was then closed, could get no answer. So each failure passed for an outage.

**Fix.** The attempt is undone in all five libraries. Bug 3552 is as wide as it was.

**Test.** Python's `test_a_call_that_a_handler_cancels_on_a_client_of_its_own_excuses_no_event`.
