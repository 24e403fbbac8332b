# A late heartbeat of KIP-848 passed for a release

**A member is told to release partitions in an epoch of its own, and only a heartbeat with that epoch releases them.**

## How it showed

The [design](../kip-848.md#what-fences-a-commit) admitted it. A member's heartbeat is delayed on a connection that it has given up. It gets a partition, and is then told to release it. The late heartbeat does not list that partition, so the next owner got it at once. [Kafka does the same](../runs/against-kafka.md).

## The cause

A member got partitions and lost them within one epoch, and a heartbeat says nothing else of which assignment it answers.

## The fix

A rebalance that takes a partition from a member raises the group's epoch by two, and that member gets the epoch between. So its commits are still older than the next owner's, and nothing new is stored.

A member that never heard of the partition would not send its unchanged list again. So after a list that was too old, a heartbeat with none gets `COORDINATOR_NOT_AVAILABLE`, on which a client sends every field.

## The cost

Such a member takes two more heartbeats to release the partition.

## The tests

`a_late_heartbeat_releases_no_partition_that_its_member_got_afterwards` and `a_member_that_never_heard_of_its_partitions_releases_them_though_its_list_has_not_changed`, in `groups/src/incremental`.
