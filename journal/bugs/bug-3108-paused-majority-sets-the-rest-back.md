# Bug 3108: a paused majority set the other nodes back for good

**A lead that no fast clock could have gained shows that the others were paused, and they take that time.**

**Found by.** An independent test of the core, on real processes.

**How it showed.** Two of three machines were paused with their clocks for 20 s. The third was set back to their time. All three then showed a lease for 20 s after its TTL, and the status blamed the one right clock.

**Cause.** The vote is a median, so that one fast clock takes nobody along. Only a time that another majority had agreed on could overrule it.

**Fix.** Each node says when a majority last agreed with it. If its lead is over 100 ms, and over a fifth of the time since then, it wins the vote. Linux lets NTP change a clock's rate by a tenth. The rules for a woken majority then apply, so what they confirmed meanwhile is disputed, and ends no sooner.

**Cost.** One monotonic clock that jumps forward, or runs over a quarter fast, now takes the others along. It already did where only two nodes heard each other.

**What stays an assumption.** If the node that ran on was cut off for over five times the pause, its lead reads the same as a fast clock's. It is then outvoted, as if all machines had been paused.

**Test.** `a_paused_majority_takes_the_time_of_a_node_that_ran_throughout`.
