# Bug 2000: a node that had caught up stayed near its memory limit

**A shard runs only as many transfers as fit below 82% of the memory limit, or one, and closes the gaps that the old states leave.**

**Who found it.** An independent test of the core.

**How it showed.** Nodes ran at 70% of their memory. One was paused, caught up, and stayed at 85%, so the whole cluster refused writes.

**Cause.** Each shard loaded four states beside the old ones, up to 95%. The old states then left gaps that stayed resident, as in [bug 1703](bug-1703-deletes-free-no-memory.md).

**Fix.** `CheckpointPermits::left` divides the spare memory by the largest partition. The gaps are closed as in that bug.

**Cost.** A node with little memory to spare catches up with fewer transfers at once.

**Test.** `a_node_with_no_memory_to_spare_fetches_one_snapshot_at_a_time`, and the pauses in `cluster/at_limits.rs`.
