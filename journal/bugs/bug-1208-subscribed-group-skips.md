# A subscribed group skipped an added partition's first events

**A coordinator takes a partition for missing only if the control group says so.**

## How it showed

An independent test of exactly-once pipelines found it. A classic group rebalanced within about 100 ms of a partition being added. The partition got no offset 0 and no owner.

## The cause

The coordinator left out an assigned partition that its map lacked.

## The fix

SyncGroup, OffsetFetch, OffsetCommit and OffsetDelete first get the latest map. Without it they fail with a code that clients retry.

## The cost

Such a request for a partition that does not exist needs the control group.

## The tests

`a_coordinator_takes_no_partition_for_missing_without_the_control_group`, in `cli/tests/cluster/kafka`.
