# A group that assigned itself partitions skipped an added partition's first events

**A later partition of a stream that the group uses reads as offset 0.**

## How it showed

An independent test of Kafka's protocol found it. OffsetFetch gave -1, so a consumer with `latest` started at the end. The group's lag showed as 0.

## The cause

Offset 0 was written only on an assignment or a commit.

## The fix

The coordinator answers 0 for such a partition, to every interface.

## The cost

None.

## The tests

`a_group_with_no_members_starts_an_added_partition_at_its_first_event`, in `cli/tests/cluster/kafka`.
