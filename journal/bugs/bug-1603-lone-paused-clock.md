# Bug 1603: a machine that was paused while the others rebooted kept expired keys alive

**This is fixed. While cluster time rests on one machine, what the wall clocks show beyond it is in doubt.**

**Found by.** A review of the assumptions, and a sweep of fresh simulator seeds: `--tier` 81105321 and `--transactions` 81207242 at `5e9d2a8b`.

**How it showed.** One machine is paused before the others, which have rebooted, hear it. They take its time, and show keys for as long after their expiry as the pause lasted.

**Cause.** Only wall clocks that had been synchronised before the reboot could overrule the one monotonic clock that seemed to have run throughout.

**Fix.** If at most one machine has its own time, and half of the wall clocks that are heard are over 0.75 s ahead of it, the difference is in doubt. Clocks that are over 10 s behind say nothing, so then every older key is. The doubt ends when the wall clocks agree with the time, when a second running clock is heard, or when an operator accepts the clocks, which counts as after a pause. A follower tells its leader of the doubt, so no read slips in before their heartbeats. Wall clocks that are behind by just the pause show nothing, which is [bug 1610](bug-1610-clocks-come-back-behind.md).

**Cost.** Wrong wall clocks on machines that reboot together now cause a doubt, though one machine ran on. One more byte in each answer to a ReadIndex.

**Test.** `unsynchronised_machines_that_reboot_during_a_pause_show_no_expired_key`, which replaces a test that allowed the lateness, and `accepting_the_clocks_ends_the_doubt_in_a_lone_machines_time_and_no_key_early`.
