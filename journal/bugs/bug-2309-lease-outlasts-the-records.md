# A transaction committed without records that had expired during a stop of its ID's partition

**A transaction that is half an hour overdue can neither stage nor commit on a partition with no head.**

## How it showed

The simulator found it in one of 300 seeds, once heads could expire there within a run. A commit succeeded with two of a partition's four acknowledged records.
It was not run on real processes, where the ID's partition must be stopped for an hour longer than the transaction's timeout, while the records' partition runs.

## The cause

A missing head passed for a partition with no records, because heads outlast the lease by an hour. But a stop does not age the lease, and the other partitions need not share that stop.

## The fix

The ID's row has the time at which the transaction began, which no stop moves. Heads that are all there still commit after a stop of any length.
To write each head as its partition is added would need no clock, but would cost a write for each partition of each transaction.

## The cost

A transaction that stays open through a stop of over half an hour must abort if it then adds a partition that its producer has not used.

## The tests

`a_transaction_whose_lease_has_outlasted_its_records_neither_goes_on_nor_commits`, in `transactions/tests/races`.
