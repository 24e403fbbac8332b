# The client libraries sent calls whose callers had given up

**The time that a call waits in the client's queue is taken off its timeout, and a call with none left is not sent.**

**How it showed.** `memory::whole_batches_that_wait_for_a_slow_disk` has failed now and then on a busy machine. This time its output was kept: after the greedy client's 2,000 calls
had all ended, a Kafka producer was still refused as busy.

**Cause.** A node counts a timeout from the call's arrival, and the client sent its whole backlog with the timeouts that the calls had when they were queued. So the node went on
running calls long after their deadlines. That this is what failed the test is inferred, and was not reproduced.

**Fix.** It comes from [the unreleased work](../runs/unreleased-work.md), in `client/src/transport/send_queue.rs`. Go, Java and Python had the same flaw,
and now have the same rule. Python keeps its calls in its own queue while the transport is full.

**Test.** `a_call_loses_the_time_that_it_waits_and_is_not_sent_once_that_is_all`. `calls_arrive_whole` now gives its calls an hour, since their timeout of a second had no effect before.
The conformance case `queued_calls` stalls a node. Before the fix, all 16 calls of Go, Java and Python came with their whole timeouts.

**Cost.** One reading of the clock for each write of a backlog. Go copies each call once more, and Java encodes a call again if it has waited a millisecond.
