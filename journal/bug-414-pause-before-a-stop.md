# Bug 414: `--after-pause` did nothing if all machines had rebooted since the pause

**If a stop is in doubt, the pause that an operator names is the lead that the wall clocks had before that stop.**

**How it showed.** All machines were paused for 30 s, and their clocks were put right. Then they were all off for a minute, and the operator ran `accept-clocks --after-pause`. A key from before the pause was found for 30 s after its TTL.

**Cause.** The fix of [bug 413](bug-413-all-machines-paused.md) took the whole leap for the stop, by which keys age in any case. But a leader takes the clocks' earlier lead off the stop. So that part counted as neither.

**Test.** `nor_if_all_machines_reboot_before_the_operator_says_so`, in `sim/tests/clocks_outvoted.rs`.

**Cost.** Requests wait as after any pause that an operator names, also for the keys that were put after the stop.

**Review.** A thousand random runs of a pause, stops and restarts bore the rule out, but for two in which the power failed a tenth of a second after the clocks were put right. If there is no lead, see [bug 540](bug-540-pause-that-no-lead-shows.md).
