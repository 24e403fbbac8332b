# A late heartbeat of KIP-848 passes for a release

**It is open. Two consumers read one partition for a moment, as in Kafka, and only the new owner can commit.**

## How it showed

The [design](../kip-848.md#what-fences-a-commit) admitted it. A member's heartbeat is delayed on a connection that it has given up. It gets a partition, and is then told to release it. The late heartbeat does not list that partition, so the next owner gets it at once.

## The cause

A member gets partitions within one epoch, and a heartbeat does not say which assignment it answers.

## What was considered

| option | |
|---|---|
| A new epoch for each assignment | A member's epoch is the group's, so each grant would rebalance the group. |
| Have a release on a new connection repeated | The late heartbeat can be on the last connection that the coordinator knows of, after a failover. To ask for every release twice doubles each rebalance, for reads that are at least once anyway. |

Neither was built. That an owner may move its own offset back is no bug: it is how a consumer seeks.

## The tests

`a_late_heartbeat_releases_no_partition_that_its_member_got_afterwards`, in `groups/src/incremental`, is expected to fail.
