# One wrong clock at a reboot made a lease last for weeks

**A lifetime that begins while a stop is in doubt starts by the saved time, and is moved when the stop is known.**

One node was down, and the other two rebooted, one with its clock 400 days ahead. A key with a TTL of 1 s then had 400 days to run.

Lifetimes started by the latest wall clock, so that none could end early, and a row kept that for good. They now start and end by the same
time, which runs with the monotonic clocks. A [Retime](bug-058-leaps-of-cluster-time.md) moves them when that time leaps.

The test is `one_wrong_clock_after_a_reboot_of_two_machines_changes_no_lifetime`. The simulator no longer excuses a timer that remains after such a stop.
It needs cluster version 3.
