# Bug 3100: a node that was outvoted stayed up to 100 ms ahead

**A heartbeat now bounds its sender's clocks to within a round trip.**

**Found by.** A sweep of fresh simulator seeds: `--backups` 93009401 at `ccc60db2`.

**How it showed.** Three of four machines were paused for 744 ms. A minute later cluster time was set forward to the wall clocks, and the fourth node's time was then 68 ms ahead of the truth. A key also ended early by such a lead if that node came to lead it.

**Cause.** A reading's upper bound went by when we had sent the heartbeat that the peer echoed, which is up to a period before its answer. The vote sets a node back only to that bound. So the fourth node kept 68 ms of its lead, and the step, which the others measured, added to it. One fast clock of three gained as much.

**Fix.** Heartbeats already say how long their senders have had ours. The bound now leaves that wait out, as NTP's does. With this alone, the seed passes.

**What remains.** Nodes can still differ by a message's delay, which no reading can show.

**Cost.** None.

**Tests.** `a_node_that_a_paused_majority_outvotes_keeps_no_lead_over_it` and `one_fast_clock_of_three_ends_no_key_early`.
