# Bug 414: `--after-pause` did nothing if all machines had rebooted since the pause

**A pause that an operator names counts even if a stop is in doubt.**

**How it showed.** All machines were paused for 30 s, and their clocks were put right. Then they were all off for a minute, and the operator ran `accept-clocks --after-pause`. A key from before the pause was found for 30 s after its TTL.

**Cause.** The fix of [bug 413](bug-413-all-machines-paused.md) took the whole leap for the stop, by which keys age in any case. But a leader takes the clocks' earlier lead off the stop. So that part counted as neither.

**Fix.** The whole leap may be the pause, as in [bug 540](bug-540-pause-that-no-lead-shows.md). A first fix took the pause to be the clocks' lead before the stop, which caused [bug 545](bug-545-lead-taken-for-the-pause.md).

**Test.** `nor_if_all_machines_reboot_before_the_operator_says_so`, in `sim/tests/sim/clocks_outvoted.rs`.

**Cost.** Requests wait for the length of the pause and the stop together, also for the keys that were put after the stop.
