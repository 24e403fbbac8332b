# Bug 3108: a paused majority sets the other nodes back

**A node that ran all through its lead takes the others along, once their synchronised wall clocks agree with it. Without those, this is open.**

**Found by.** An independent test of the core, on real processes.

**How it shows.** Two of three machines were paused with their clocks for 20 s. The third was set back to their time. All three then showed a lease for 20 s after its TTL, even once NTP had corrected the two.

**Cause.** The vote is a median, so that one fast clock takes nobody along. Only a time that another majority has agreed on can overrule it.

**What failed.** A node won the vote if its lead was over 100 ms, and over a fifth of the time since a majority had agreed with it. But one clock that jumps has such a lead too, which was [bug 3150](bug-3150-one-jump-takes-all-along.md).

**Fix.** A node that is set back by over a second remembers its clock, unless a gap between its ticks could explain the lead. It goes back to that time when a majority of the wall clocks, not counting its own, is synchronised and shows it. The leap is disputed, and counts as agreed, so the others follow by the existing rule.
Unsynchronised clocks do not count: with one that is always 2 s ahead, a single fast clock would do.

**Cost.** Keys that were put before the leap are in doubt for as long as the pause.

**What remains.** Until NTP answers, or without it, two runs read the same on every node:

1. A and B are paused for 20 s with both clocks. C runs on.
2. C is cut off for a second, in which both its clocks run 21 times too fast.

In the second run a key must live on, as a minority of the clocks is outvoted. So it is not deleted in the first. It could wait there instead of being shown. That was not built: the doubt would need a record in each log, and would never end.

**Tests.** `a_paused_majority_shows_no_expired_key_once_ntp_agrees_with_the_machine_that_ran_on` and `a_jump_of_all_wall_clocks_bears_out_no_monotonic_clock_that_has_jumped_with_them`, in the model. `a_paused_majority_takes_the_time_of_a_node_that_ran_throughout` has no NTP, and is expected to fail.
