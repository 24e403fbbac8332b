# A node without the control group describes topics as they were

**It is open. Kafka's brokers always answer from their own copy.**

## How it showed

It is what the fix of [bug 2305](bug-2305-metadata-from-an-old-map.md) leaves. A node misses a change of a topic, and cannot reach the control group within 500 ms. Its Metadata has the old partitions, or the old list of topics. No record is lost or skipped by that.

## The cause

The node cannot tell whether it is cut off, or the control group is down.

## The tests

`a_node_without_the_control_group_describes_no_topic_as_it_was`, in `cli/tests/cluster/kafka`, is expected to fail.

## Kafka

A broker of [Kafka 4.4.0](../runs/against-kafka.md) that has lost its controller also shows the old partitions and a dropped topic, and lacks a new one. It does not listen after a restart, which led to [bug 3202](bug-3202-restarted-node-describes-old-topics.md).

## What was tried, and why no fix is possible

A node that hears from no leader was made to answer `LEADER_NOT_AVAILABLE` for every topic, and to leave itself out of the brokers. With one of three nodes cut off, 9 of 14 producers then wrote nothing in 30 seconds: all 7 of KafkaJS, and 2 of kcat. Without that change all 14 wrote. It was undone.

Nor would it cover a node that still reaches its partitions, with or without a restart. Take two histories in which most of the control group is down. In one, those nodes committed a change just before, and no other has heard of it. The node is in the same state in both.
It must give leaders in the other, because healthy partitions are to work without the control group. Metadata cannot give leaders without listing the partitions.
