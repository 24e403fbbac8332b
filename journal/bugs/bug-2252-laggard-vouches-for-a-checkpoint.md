# Bug 2252: two replicas discarded a checkpoint because a third had started, though it was behind

**Fixed. A starting node discards what it cannot read only once a running replica of that file's group has all that its own log lacks.**

**Who found it.** An independent test of the fix of [bug 1710](bug-1710-no-replica-can-read-at-start.md).

**How it showed.** A row was written while one node of three was down. All restarted, and the other two kept failing to read their checkpoints. Once reads worked again, no file had the row, and the partition waited for `recover`.

**Cause.** Any replica that had started counted as a copy.

**Fix.** At its first read that keeps failing, the node finds in its log where each group's entries start. That entry is committed, so any log that is as new has it.
The node then asks its peers for their replicas that are not restoring, and needs one whose last entry is as new. For a segment, that replica must also lack no events.
A log that is damaged, or has nothing of the group, says too little. The group must then have a leader.
Waiting for one of every majority was not built: with three replicas, a node with a bad sector could then not start while any other is down.

**Cost.** Such a start reads the log twice. A node whose only running peers are behind stops after 20 s. Nodes have one more kind of handshake.

**Test.** `a_checkpoint_is_kept_if_the_only_replica_that_can_read_its_own_is_behind`.
