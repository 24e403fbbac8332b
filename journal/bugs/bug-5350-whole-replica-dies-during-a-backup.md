# A backup was short if the only whole replica died while it was copied

**Fixed. A copy skips events only if every replica that may have had them at the cut says that it lacks them.**

- **Found by** an independent test of backups, which showed that the fix of [bug 3351](bug-3351-backup-misses-the-whole-replica.md) was incomplete.
- **How it showed.** Release 0.2.0 had deleted events on two replicas, by [bug 1000](bug-1000-copies-deleted-events-within-their-limit.md). After the upgrade, the third was killed while `backup create` copied its events. The backup succeeded with 1,654 of 4,000 events, and dropped the earlier ones that it had copied.
- **Cause.** The copy skipped to the latest start offset if every replica lacked the events or was silent in the map. The fix of 3351 waited only before the copy.
- **Fix.** The cut keeps each node's start offset. The copy skips no further than the start of any node that does not answer, even if that has since been replaced. It waits for `--stall-timeout`, and then fails and names the node. A continuous backup's bases are made by the same code.
- **Cost.** A backup fails if the only replica with some events stays away or moves away before they are copied. That needs replicas that start at different offsets.
- **Test.** `a_backup_fails_if_the_only_whole_replica_falls_silent_once_it_has_said_its_start`.
