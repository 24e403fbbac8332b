# Older releases of sarama failed some transactions after an abort

**Old sarama repeats no Produce. Instead, after an abort, a partition takes a transaction's records from one connection only.**

## How it showed

An independent test of the fix of [bug 1201](bug-1201-aborted-records-commit.md) found it, before any release had it. With no fault, producers wrote to 32 partitions, and aborted every third transaction. Sarama 1.43.3 and 1.46.3 failed 7 of 440, with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

## The cause

Kore had each connection repeat a Produce after an abort. Those releases can then reorder records that already have sequence numbers.

## The fix

See [late-kafka-requests](../late-kafka-requests.md#a-client-that-cannot-repeat-a-produce). The same load, with 1.45.2 as well, then failed none of 430.

An earlier try never refused a gap as final, and 7 of 833 still failed. Simply to exempt sarama would let a late record batch fill the gap that a failed send leaves, and commit with the next transaction.

## The cost

In its first transaction on a partition after an abort, old sarama must abort if it changes connection between two record batches.

## The tests

`a_client_that_cannot_repeat_a_record_batch_goes_on_after_an_abort` and `a_client_that_cannot_repeat_a_record_batch_adds_none_to_a_late_one`, in `transactions/tests/races`. The simulator has such clients too.
