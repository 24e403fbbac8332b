# A late AddPartitionsToTxn fenced a healthy producer

**It must be repeated if it comes on another connection than the last. So must AddOffsetsToTxn and InitProducerId.**

## How it showed

An independent test of exactly-once pipelines found it. A coordinator was paused for 1.3 s. The producer committed elsewhere and idled. Its next transaction failed fatally.

## The cause

The resumed node opened a transaction that the producer did not know of, which timed out and ended the epoch.

## The fix

See [late-kafka-requests](../late-kafka-requests.md).

## The cost

A producer that starts with a known transactional ID waits one backoff, which is 500 ms in librdkafka.

## The tests

`a_late_add_partitions_begins_no_transaction` and `a_late_init_producer_id_fences_nobody_but_a_repeated_one_fences_a_busy_producer`, in `transactions/tests/races`.
