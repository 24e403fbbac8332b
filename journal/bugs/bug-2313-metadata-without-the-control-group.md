# A node without the control group describes topics as they were

**It is open. Kafka's brokers always answer from their own copy.**

## How it showed

It is what the fix of [bug 2305](bug-2305-metadata-from-an-old-map.md) leaves. A node misses a change of a topic, and cannot reach the control group within 500 ms. Its Metadata has the old partitions, or the old list of topics. No record is lost or skipped by that.

## The cause

The node cannot tell whether it is cut off, or the control group is down.

## What was considered

An error would be right in the first case. In the second it would stop every Kafka client at its next refresh, though their partitions are healthy. Metadata has no way to give leaders while it doubts the list.

## The tests

`a_node_without_the_control_group_describes_no_topic_as_it_was`, in `cli/tests/cluster/kafka`, is expected to fail.
