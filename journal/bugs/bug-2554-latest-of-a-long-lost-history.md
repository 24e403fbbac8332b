# In a doubt, `--at latest` gives a backup of a long lost history

**Open. It lasts until the doubt ends, or until cluster time or the log has passed that backup's.**

- **Found by** a review of the fix of [bug 2553](bug-2553-latest-goes-by-a-lost-log.md).
- **How it showed.** As that bug did, with twenty minutes of lost history.
- **Cause.** Old disks take both the log and cluster time back, and those outvote the dates.
- **What was tried.** Letting the dates decide in a doubt was weighed. The two manifests look the same if no history is lost and a last backup by hand is dated by a slow clock, so that backup would lose to an earlier point. A fix needs a fourth order: each backup by hand would record the newest point that the store had before its cut. That was not built.
- **Test.** `in_a_doubt_the_latest_cut_is_no_backup_of_a_long_lost_history` is expected to fail.
