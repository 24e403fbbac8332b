# A retried commit was called fenced after a restore that had it

**A row that shows the commit of the request's own epoch answers the retry, whatever was lost since.**

## How it showed

The manual admitted it. After a restore, `recover` or `trust-disk`, a retried EndTxn got `PRODUCER_FENCED` though its first try had committed.

## The cause

The producer was fenced before the request was compared with the row.

## The fix

It covers clients that take an epoch for each transaction. Their next transaction is still fenced. For other clients it is [open](bug-2311-commit-unknown-after-a-restore.md).

## The tests

`a_commit_that_ended_its_epoch_is_confirmed_after_a_restore`, in `transactions/tests/races`.
