# A full node could not commit a staged transaction with offsets

**An open transaction's fencing token is written even near the limit.**

## How it showed

An independent test of exactly-once pipelines found it. TxnOffsetCommit got `COORDINATOR_NOT_AVAILABLE` for as long as the nodes were full.

## The cause

The token counted as new data.

## The fix

It counts as leading to the end of the transaction, as the offset itself did.

## The cost

None.

## The tests

`a_full_node_takes_the_first_offset_of_a_transaction_that_is_open`, in `transactions/tests/races`.
