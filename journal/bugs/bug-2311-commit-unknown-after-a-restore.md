# A retried commit is called fenced after a restore, if its client keeps its epoch

**Fixed: EndTxn now answers `UNKNOWN_SERVER_ERROR`, which claims neither outcome. The argument below missed that third answer. See [unnamed-offsets](../unnamed-offsets.md#unknown-after-a-restore). The test is `a_commit_that_kept_its_epoch_is_not_called_aborted_after_a_restore`.**

## How it showed

It is what the fix of [bug 2307](bug-2307-committed-transaction-called-fenced.md) leaves. A commit's answer is lost, and its retry comes after a restore, `recover` or `trust-disk`. It gets `PRODUCER_FENCED`, though the records are there.

## The cause

Take two histories. In one, transaction 1 commits and its EndTxn is retried. In the other, it is answered, all of transaction 2 is lost, and that one's first EndTxn comes. The row and the request are the same in both.

## The tests

`a_commit_that_kept_its_epoch_is_confirmed_after_a_restore`, in `transactions/tests/races`, is expected to fail.

## Kafka

[Kafka 4.4.0](../runs/against-kafka.md) answers success in both of the histories below, after its disks are put back. In the second, it confirms a transaction whose record is gone.

## Why no fix is possible

Success would confirm a lost transaction in the second history. So either answer is wrong in one of the two, and only the error hides no loss.
