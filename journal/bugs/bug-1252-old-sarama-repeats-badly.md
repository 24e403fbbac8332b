# Older releases of sarama fail some transactions after an abort

**It is open. It is a cost of the fix of [bug 1201](bug-1201-aborted-records-commit.md), which was worse. No record is lost or doubled.**

## How it showed

An independent test of that fix found it. With no fault, producers wrote to 32 partitions, and aborted every third transaction. Sarama 1.43.3 and 1.46.3 failed 6 of 353, with `OUT_OF_ORDER_SEQUENCE_NUMBER` or their own "message out of sequence added to a batch".
Before that fix they failed none of 952. Sarama 1.62.0 failed none of 190.

## The cause

Kore has each connection repeat a Produce after an abort. Those releases can then reorder records that already have sequence numbers, in that transaction or the next.

## What was considered

| option | |
|---|---|
| Never refuse a gap as final | We tried it, and 7 of 833 still failed. |
| Exempt sarama, like KafkaJS | It keeps its sequence numbers after a failed send, so a late record batch would fill the gap, and commit with the next transaction. |

Use sarama 1.62, or replace the producer and run the transaction again.

## The tests

`a_client_that_cannot_repeat_a_record_batch_goes_on_after_an_abort`, in `transactions/tests/races`, is expected to fail. It shows the deferral, and runs no sarama.
