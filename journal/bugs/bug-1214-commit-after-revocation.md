# EndTxn wrote to a stream and a group after those rights were revoked

**A commit checks the right to write to each of its streams and groups.**

## How it showed

An independent test of limits and rights found it. A user kept only the right to its transactional ID. It committed 20 s later, and the record and the offset appeared.

## The cause

EndTxn checked only that right, as Kafka does.

## The fix

The commit is refused, and the transaction stays open so that it can be aborted.

## The cost

None.

## The tests

`a_transaction_commits_only_while_its_user_may_write_to_its_topics_and_groups`, in `cli/tests/cluster/kafka`.
