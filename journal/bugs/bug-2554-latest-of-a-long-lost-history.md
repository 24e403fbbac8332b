# In a doubt, `--at latest` gave a backup of a long lost history

**A cut that was in the store before another began is the earlier one.**

- **Found by** a review of the fix of [bug 2553](bug-2553-latest-goes-by-a-lost-log.md).
- **How it showed.** As that bug did, with twenty minutes of lost history. Likewise, a lost history's restore point was preferred to a new backup by hand.
- **Cause.** Old disks take both the log and cluster time back, and those outvoted the dates. The dates alone cannot decide, because a slow clock may have dated one cut.
- **Fix.** Before its cut, a base records the newest complete backup by hand, and a backup by hand records the newest base or point. A lost history ends its series, so the next one always has such a record. The three orders vote only on cuts that no record orders.
- **Cost.** Each backup and each base begins with a few more listings, and reads one more manifest.
- **Test.** `in_a_doubt_the_latest_cut_is_no_backup_of_a_long_lost_history`, and the one after it.
