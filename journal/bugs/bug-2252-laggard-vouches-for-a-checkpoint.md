# Two replicas discard a checkpoint because a third has started, though it is behind

**Open. No fix was built.**

**Found by** an independent test of the fix of [bug 1710](bug-1710-no-replica-can-read-at-start.md).

**How it shows.** A row is written while one node of three is down. All restart, and the other two keep failing to read their checkpoints. Once reads work again, no file has the row, and the partition waits for `recover`.

**Cause.** Any replica that has started counts as a copy.

**What is left to try.** Waiting for one of every majority would be safe. But with three replicas, a node with a bad sector could then not start while any other is down, and two such nodes would stop each other for good.
It is better to ask that file's own group, and to discard it once a peer leads the group or has a log as new as ours. The replay must then go on without the file.

**Test.** `a_checkpoint_is_kept_if_the_only_replica_that_can_read_its_own_is_behind` is expected to fail.
