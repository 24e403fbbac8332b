# A paused instance of Kafka Streams paid twice

**A thread of Streams commits only while its group's coordinator keeps a row for it.**

## How it showed

An independent test of exactly-once pipelines found it. A punctuator deleted an order and emitted its payment, and the instance was paused. Its successor restored the order and paid it. The first resumed, and committed too.

## The cause

The transaction had no offsets, so no fencing token. On Kafka the successor would have waited for it.

## The fix

See [late-kafka-requests](../late-kafka-requests.md). No consumer waits.

## The cost

One more condition in each of Streams' commits, and a row for each thread at each rebalance.

## The tests

`a_thread_of_kafka_streams_commits_only_as_a_member_even_with_no_offsets`, in `cli/tests/cluster/kafka`.
