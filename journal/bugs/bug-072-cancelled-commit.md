# Bug 72: a cancelled commit skipped events

**In Rust, a `Consumer::commit` that is dropped before its first poll makes the next poll rewind.**

**How it showed.** A `select!` whose other branch was ready dropped the commit. The next commit had the offsets of ten
events, and the effects of five.

**Cause.** `commit` was an `async fn`, so it noted the commit only when it was first polled.

**Fix.** It notes the commit when it is called, and then returns the future. Python did so already, and the commits of Go and
Java are plain calls.

**Test.** `a_commit_that_is_cancelled_before_it_is_sent_skips_no_event`, in `cli/tests/cluster/groups.rs`.

**Cost.** None.

**Review.** An independent review found a sibling in Rust, Go and Python: after a commit that had failed or been cancelled,
`commit_offsets` committed the offsets of its events, without their effects. It now rewinds first, as Java's did. The tests are
`a_commit_of_offsets_leaves_out_the_events_of_a_commit_that_was_cancelled` and the conformance case `rewinds`.
The case `abandoned_commit` has every library cancel a commit as early as it can.
