# A backup is short if the only whole replica does not answer

**Open. No fix has been built yet.**

- **Found by** an independent test of the fix of [bug 3303](bug-3303-backup-takes-the-latest-start.md).
- **How it shows.** Release 0.2.0 had deleted events on both followers, by [bug 1000](bug-1000-copies-deleted-events-within-their-limit.md). After the upgrade, the leader was paused during `backup create`. That succeeded with 1,654 events and no warning. The cluster served 4,000 before and after, and a backup with no pause had them all.
- **Cause.** The copy begins at the earliest start offset that it has heard of. It does not wait for a replica that has reported none.
- **Fixes left to try.** A replica could copy back what it lacks and its peers have. Or the backup could wait for every replica when the starts that it has heard are past the logged one. That would fail sound backups of an upgraded cluster while a node is down.
- **Test.** `a_backup_has_the_events_of_the_only_whole_replica_though_that_never_says_its_start` is expected to fail.
