# Requests that waited for a dead partition crowded out sound ones

**Requests that wait for a partition that does not answer get half of a shard's budget, and half of a node's pool for
forwarding.**

While one partition had no majority, nearly all puts on a partition with three replicas were refused as busy. There were
two causes.

A coordinator kept half of its 32 MiB for batches that can finish. But a shard's budget can be smaller than that, and it
counted stuck batches like any others. Now a batch that needs an overdue partition is admitted only while half of the
budget is free. Batches are admitted before anybody knows that they are stuck, so a shard whose budget is used up also
sheds the youngest of those that wait for a lock, or have waited half a second for a vote.

HTTP and plain gRPC requests held their share of one pool until their deadlines, while the node tried to forward them.
Now one partition's requests may hold only as much as is still free, and the partitions that have been silent for half a
second share one such allowance. If many partitions failed at once,
the requests of the first half second could still fill the pool until their deadlines. That was [bug 155](bug-155-forwards-fill-the-pool.md).

The tests are `a_home_with_stuck_batches_commits_others` in the simulator, and
`requests_for_a_dead_partition_leave_room_for_the_others` on real processes.

The cost is that a node forwards at most 32 MiB at once to one partition, and that a full shard refuses contended
batches before their deadlines.

**Review.** Lock waiters were at first shed only after half a second. An independent review kept a key locked through an outage, and a steady flow of new waiters
then kept the shard full. They are now shed at once, as a coordinator sheds its own. The test is `a_home_with_lock_waiters_commits_others`, which failed before.
