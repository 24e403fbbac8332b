# Bug 3108: a paused majority sets the other nodes back for good

**This is open. Its fix caused a worse bug, and was undone.**

**Found by.** An independent test of the core, on real processes.

**How it shows.** Two of three machines were paused with their clocks for 20 s. The third was set back to their time. All three then showed a lease for 20 s after its TTL, and the status blamed the one right clock. A dated retry after its ID's end ran again.

**Cause.** The vote is a median, so that one fast clock takes nobody along. Only a time that another majority has agreed on can overrule it.

**What was tried.** A node won the vote if its lead was over 100 ms, and over a fifth of the time since a majority had agreed with it. That mended this case. But one clock that jumps has such a lead too, which was [bug 3150](bug-3150-one-jump-takes-all-along.md). That takes a fault of one machine, and this one a fault of most.

**What is left to try.** A node that ran on has ticked all through the others' silence, and one that jumped has not. Heartbeats could say how much of a lead was gained so. A very fast clock that is cut off would still read the same, so the leap must age no lifetime.

**Test.** `a_paused_majority_takes_the_time_of_a_node_that_ran_throughout` is expected to fail.
