# A request stayed refused after a simulated switch

**The simulator was at fault. It stopped the continuous backup before the control group was back.**

- **Found by** a sweep of fresh seeds: 96036271 with `--backups --switch`, at `7709f332`.
- **How it showed.** After the switch was cancelled, every write was refused as fenced.
- **Cause.** The control group's log had the fence, but could not commit it, since a stalled worker outlasted the faults. The run cancelled the switch, took two points and stopped the backup, at 17.9 seconds. At 19.4 the group had a leader and committed
  the fence, and nobody was left to lift it. A real backup stores no point without the control group, as in [bug 3071](bug-3071-fence-never-comes.md), and it sends the cancellation again for as long as it runs.
- **Fix.** That of bug 3071. The seed passes.
- **Tests.** `a_cancelled_switch_leaves_no_fence_in_the_log_of_a_late_control_group` failed without the wait. `a_follower_lifts_a_fence_that_commits_after_the_cancellation` shows that a backup which keeps running lifts such a fence.
