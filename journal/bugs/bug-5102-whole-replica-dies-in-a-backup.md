# A backup was short if the only whole replica died while it ran

**A backup gives events up only if every holder has said that it lacks them.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** Release 0.2.0 had deleted 2,346 of 4,000 events on two replicas. After the upgrade, the third was killed while `backup create` copied them. That succeeded with 1,654 events and no warning.
- **Cause.** The fix of [bug 3351](bug-3351-backup-misses-the-whole-replica.md) waited only before the copy. During it, a silent holder counted as one that lacked the events.
- **Fix.** It no longer does, so the backup waits for that replica, or fails.
- **Cost.** That wait, only where replicas started at different offsets.
- **Test.** `a_backup_fails_if_the_only_whole_replica_falls_silent_while_it_is_copied`.
