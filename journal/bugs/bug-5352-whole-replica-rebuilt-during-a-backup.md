# Bug 5352: a backup is short if the only whole replica is rebuilt while it is copied

**Fixed. It needed replicas that release 0.2.0 left with different starts, and the loss of the whole one's disk during a backup.**

- **Found by** an independent test of the fix of [bug 5350](bug-5350-whole-replica-dies-during-a-backup.md).
- **How it shows.** The replica was emptied and replaced at its address. `backup create` exited with 0 and had 1,654 of 4,000 events, in three runs of three. It dropped some hundreds of earlier ones that it had copied, which were the last copy.
- **Cause.** By reading: the rebuilt node answers under the same ID with a later start, and `read_events` lets that replace the start that it reported at the cut.
- **Fix.** A backup has every event from the earliest start that any replica had at the cut, or fails. What a replica says of its start later excuses nothing, so the latest start and each node's own are gone.
- **The trap.** A replica that lags has events whose deletion is logged, and is about to delete them. So its start counts only from the highest logged start that any node has reported since the cut.
  That was the highest of one round of answers, in which the lagging replica could be alone.
- **Cost.** By argument: a new replica that has yet to hear that 0.2.0 deleted a partition's first events reports a start of 0, and a backup at that moment fails. The next one passes.
- **Test.** `a_backup_fails_if_the_only_whole_replica_is_rebuilt_once_it_has_said_its_start` failed before the fix.
