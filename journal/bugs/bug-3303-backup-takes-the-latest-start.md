# A backup lacked the events that one replica had deleted

**After an upgrade, a backup and the standby had 1,654 of the 4,000 events that the cluster served.**

- **Found by** an independent test of the operator's tools. The fix of [bug 1002](bug-1002-restore-revived-deleted-events.md) caused it.
- **How it showed.** Release 0.2.0 had deleted events on one follower, by [bug 1000](bug-1000-copies-deleted-events-within-their-limit.md). `backup create`, `verify` and `promote` all succeeded.
- **Cause.** The copy began at the latest start offset that any replica reported.
- **Fix.** It begins at the earliest, for which it asks every node again once it has the states. The logged start would not do, since earlier releases logged none. A new replica can report a start before any event that is left. So the copy still skips up to the latest, if every replica that is up lacks those events.
- **Cost.** One more request to each node. If no replica that has such events answers it, the backup still lacks them: [bug 3351](bug-3351-backup-misses-the-whole-replica.md).
- **Test.** `a_backup_has_the_events_that_an_earlier_release_deleted_on_only_one_replica`.
