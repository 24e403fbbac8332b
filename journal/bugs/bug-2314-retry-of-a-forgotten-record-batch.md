# An idempotent producer's retry is not recognised once its row is gone or too old

**It is open. Nothing that is stored shows the first try, and Kafka forgets a producer after a day too.**

## How it showed

The manual admitted it. A retry after a day with no writes to the partition is appended again. A retry of a record batch from before cluster version 3 gets no offset, or times out, for the day that its row lasts.

## The cause

Events do not name their producer. Only its row does, and older rows have no offsets.

## The tests

`a_retry_by_a_producer_whose_row_has_expired_is_not_appended_again` and `a_retry_from_before_cluster_version_3_gets_its_offset`, in `cli/tests/cluster/kafka`, are expected to fail.

## Kafka

[Kafka 4.4.0](../runs/against-kafka.md) appends the retry again once `producer.id.expiration.ms` has passed, which is a day by default. It has no counterpart of the rows from before cluster version 3.

## Why no fix is possible

To keep every row for ever takes memory without bound, since each start of a client is a new producer. To refuse a forgotten producer makes its client renumber the records and send them again.
A search among the events was [built, and gave wrong answers](bug-311-offset-never-kept.md).
