# Bug 3402: of two slow neighbours, one kept its leaders

**A node at four times a limit is demoted whatever its neighbours are, unless it is short of CPU.**

- **Found by** a review of the documented limits.
- **How it showed.** Two nodes of five lost 5% of the packets that they sent. One went on leading, and p99 was 595 ms.
- **Cause.** Only one node of a neighbourhood could be demoted, so that one which slowed down under another's leaders did not pass them on.
- **Fix.** That rule now holds only for CPU, and for nodes below four times their limit. A node stays demoted beside a slower one down to 2.8 times. Every group still has a leader, since a demoted replica leads if no other is fitter.
- **Tests.** `two_neighbours_far_over_their_limits_are_both_demoted_unless_they_lack_cpu` failed without the fix, and `leaders_leave_both_of_two_slow_neighbours` covers whole nodes.
  The older test of the first rule had disks at six times their limit, and now has them at 2.5 times. With the fix, the run's p99 was 156 ms. Groups that have both nodes still wait for one of them.
- **Cost.** Their neighbours lead as much as if both were down. Two slow nodes of three are still taken for a slow cluster.
