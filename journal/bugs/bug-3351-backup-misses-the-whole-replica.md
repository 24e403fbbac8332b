# A backup is short if the only whole replica does not answer

**Fixed. While the starts that it has heard are past the logged one, a backup waits for every replica, or fails.**

- **Found by** an independent test of the fix of [bug 3303](bug-3303-backup-takes-the-latest-start.md).
- **How it shows.** Release 0.2.0 had deleted events on both followers, by [bug 1000](bug-1000-copies-deleted-events-within-their-limit.md). After the upgrade, the leader was paused during `backup create`. That succeeded with 1,654 events and no warning. The cluster served 4,000 before and after, and a backup with no pause had them all.
- **Cause.** The copy begins at the earliest start offset that it has heard of. It does not wait for a replica that has reported none.
- **Fix.** Each node also reports its logged and its own current start offsets. So a replica that never applied the cut counts too.
- **Cost.** While a node is down, a backup fails if an earlier release deleted events of one of its stream partitions, and no deletion that far has been logged since. Each answer about holds is longer.
- **Test.** `a_backup_waits_for_the_only_whole_replica_and_fails_if_that_never_says_its_start`.
