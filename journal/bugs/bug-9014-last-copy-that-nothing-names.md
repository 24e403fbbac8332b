# A returning replica can still delete the last copy of old events

**Open: a replica that cannot show which history its events are of deletes them, since it would otherwise serve a lost history's.**

**Found by** reading the fix of [bug 9013](bug-9013-returning-replica-deletes-the-last-copy.md).

**How it shows.** Every other replica lacks some events, and the group has gone on by `trust-disk` or `recover`. The replica that has them returns, and one of these holds too:

- Its checkpoint is lost, and it has been in an epoch before. A restored cluster always has. So has a replica that restarts between hearing of the new epoch and saving its snapshot.
- Its disk is full, so it cannot cut a segment at the shared offset.
- It has missed more than 16 epochs.

**Cause.** The event files do not say which epoch they are of. Only the checkpoint and the log do.

**What was tried.** Going by the log's history of terms is unsound once the log has crossed an epoch, because the events may not have. It was dropped by argument. The fix is to store the epoch beside the events, which was not built.

**Test.** `a_replica_that_loses_its_checkpoint_while_it_starts_over_keeps_the_last_copy` is expected to fail.
