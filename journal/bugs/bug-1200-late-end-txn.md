# A late EndTxn ended the producer's next transaction

**An EndTxn on another connection than the last must be repeated before it is served.**

## How it showed

An independent test of exactly-once pipelines found it. A coordinator was cut off for 0.6 s while it held librdkafka's abort. The client aborted elsewhere and sent a debit. The held abort then removed the debit, and the credit committed alone. Every call succeeded.

## The cause

A client that keeps its epoch does not say which transaction it ends, and Kore took the current one.

## The fix

The ID's row names one connection. See [late-kafka-requests](../late-kafka-requests.md).

## The cost

One backoff of the client each time that its coordinator's connection changes.

## The tests

`a_late_end_txn_ends_no_later_transaction` and `a_late_repeat_takes_nothing_over_once_its_client_has_gone_on`, in `transactions/tests/races`.
