# `kore table get` waits while a needed replica's log has no room

**Fixed for small batches of reads and for lists, and open for snapshots. It costs time, and gives no wrong answer.**

- **Found by** an independent test of the fix of [bug 478](bug-478-no-room-for-the-log.md).
- **How it shows.** One node is down. Another's file system is kept full, until deletes have spent the common part of its log's reserve. Gets over HTTP are answered. `kore table get`, `table export` and `table list` time out, and so does a batch of reads over HTTP.
  All answer while the disk is full but that part is unspent.
- **Cause.** A single get is not logged. `kore table get` sends a batch of reads, even for one key, which locks its keys through the log. A list needs a barrier in the control group's log. By argument, an export waits to log the cut of its snapshot.
- **Fix.** A batch of reads and a barrier are [no longer logged](../unlogged-reads.md). `a_replica_with_no_room_for_its_log_still_helps_to_serve_a_batch_of_reads` now passes.
- **What is left.** A snapshot is an entry in every log, which is how each replica comes to hold it. A batch that is large, or meets a write that is stuck, still locks.
- **Test.** `a_replica_with_no_room_for_its_log_still_helps_to_take_a_snapshot`, in `sim/tests/sim/snapshot_steps.rs`, is expected to fail. It first shows that the same snapshot is taken if there is room.
