# Bug 5352: a backup is short if the only whole replica is rebuilt while it is copied

**Open. It needs replicas that release 0.2.0 left with different starts, and the loss of the whole one's disk during a backup. No fix was tried.**

- **Found by** an independent test of the fix of [bug 5350](bug-5350-whole-replica-dies-during-a-backup.md).
- **How it shows.** The replica was emptied and replaced at its address. `backup create` exited with 0 and had 1,654 of 4,000 events, in three runs of three. It dropped some hundreds of earlier ones that it had copied, which were the last copy.
- **Cause.** By reading: the rebuilt node answers under the same ID with a later start, and `read_events` lets that replace the start that it reported at the cut.
- **What is left to try.** Never skip past `StartsAtCut::earliest`, which would make `latest` needless. It must first be shown that no replica reports a start at the cut whose events it may rightly delete, or plain retention would fail backups.
- **Test.** `a_backup_fails_if_the_only_whole_replica_is_rebuilt_once_it_has_said_its_start` is expected to fail.
