# `kore table get` waits while a needed replica's log has no room

**Open. It costs time, and gives no wrong answer.**

- **Found by** an independent test of the fix of [bug 478](bug-478-no-room-for-the-log.md).
- **How it shows.** One node is down. Another's file system is kept full, until deletes have spent the common part of its log's reserve. Gets over HTTP are answered. `kore table get`, `table export` and `table list` time out, and so does a batch of reads over HTTP.
  All answer while the disk is full but that part is unspent.
- **Cause.** A single get is not logged. `kore table get` sends a batch of reads, even for one key, which locks its keys through the log. A list needs a barrier in the control group's log. By argument, an export waits to log the cut of its snapshot.
- **What was tried.** No fix. The command could send a single get for one key, which would leave the others. The rest need a read at one instant with no entry in the log, which is a change of the commit protocol.
- **Test.** `a_replica_with_no_room_for_its_log_still_helps_to_serve_a_batch_of_reads`, in `sim/tests/sim/near_limit.rs`, is expected to fail. It first shows that the same batch is served if there is room.
