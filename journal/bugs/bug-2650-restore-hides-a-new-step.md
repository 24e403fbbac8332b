# Bug 2650: a restore did not say that a backup of 0.1.0 needs `accept-clocks`

**`kore restore` now names the step. The step itself stays, as the cost of [bug 2600](bug-2600-old-backup-counts-as-synchronised.md)'s fix.**

**Found by.** An independent test of that fix, on real processes.

**How it showed.** The manual of 0.2.0 asks for `accept-clocks` only if the old cluster had no NTP. A restore by it was whole, but stayed unhealthy, and its status said to wait for NTP.
Meanwhile a new event was dated 44 s early, which was the backup's age: that is [bug 2603](bug-2603-events-of-a-doubt-are-dated-early.md). Release 0.2.0 was healthy at once.

**Cause.** Such a backup does not say whether its clocks were synchronised, so NTP never ends the doubt. To believe it again could end keys early, which is worse.

The status no longer says to wait for NTP there: see [bug 3103](bug-3103-status-waits-for-ntp-in-vain.md).

**Test.** `a_restore_of_a_backup_of_the_first_release_asks_to_accept_the_clocks`.
