# Aborted records committed in place of the next transaction's

**After an abort, each connection must repeat one Produce before any is staged.**

## How it showed

An independent test of exactly-once pipelines found it. A leader was paused with a Produce unread. librdkafka aborted, and used the same sequence numbers in its next transaction. The node resumed and staged the old records, and the new one passed for their retry.

## The cause

Produce names no transaction. The second half is [bug 1202](bug-1202-false-retry.md).

## The fix

See [late-kafka-requests](../late-kafka-requests.md). TxnOffsetCommit has the same rule.

## The cost

One backoff for each connection after each abort, for clients that keep their epoch.

## The tests

`a_late_record_batch_of_an_aborted_transaction_joins_no_other` and `late_offsets_replace_no_later_ones_and_outlive_no_abort`, in `transactions/tests/races`.
