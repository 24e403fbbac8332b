# Bug 2600: a backup of 0.1.0 counted as one of synchronised clocks

**This is fixed. It counts as one of clocks with no NTP, as that release's data directories do.**

**Found by.** A review of what the fix of [bug 1610](bug-1610-clocks-come-back-behind.md) costs.

**How it showed.** After such a restore on machines with no NTP, every key with a TTL waited for an operator, even one with 50 years left. Twelve tests of stored data each waited out a timeout of 60 s before they accepted the clocks.
With NTP the time since the backup was believed, though the old cluster's clocks may have been behind. Keys would then end early by that error, with no operator's word.

**Cause.** That release wrote `behind: 0` whenever it followed its wall clocks. Since cluster version 4, that value means that they were synchronised.

**Fix.** A restore reads the value by the backup's cluster version.

**Cost.** With NTP too, keys that may have expired since such a backup wait for `accept-clocks`, as they did in 0.1.0.

**What stays.** A backup that does record synchronised clocks still holds every key with a TTL until the new machines have NTP, `--trust-clock` or an operator's word. A new machine's clock is likeliest to be behind just before
NTP first answers, and nothing tells that machine from one that has no NTP. `kore dev` gives `--trust-clock`, so its backups are among those.

**Test.** `the_time_since_a_backup_of_the_first_release_is_in_doubt_as_far_as_the_clocks_show`.
