# A retried commit is called fenced after a restore, if its client keeps its epoch

**It is open. The row cannot show that the commit is this transaction's.**

## How it showed

It is what the fix of [bug 2307](bug-2307-committed-transaction-called-fenced.md) leaves. A commit's answer is lost, and its retry comes after a restore, `recover` or `trust-disk`. It gets `PRODUCER_FENCED`, though the records are there.

## The cause

Take two histories. In one, transaction 1 commits and its EndTxn is retried. In the other, it is answered, all of transaction 2 is lost, and that one's first EndTxn comes. The row and the request are the same in both.

## What was considered

Success would confirm a lost transaction in the second history. Kafka's coordinator answers a commit by the state alone, so it would do that after an unclean election. That is argued, and was not run.

## The tests

`a_commit_that_kept_its_epoch_is_confirmed_after_a_restore`, in `transactions/tests/races`, is expected to fail.
