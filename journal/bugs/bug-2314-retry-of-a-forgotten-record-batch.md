# An idempotent producer's retry is not recognised once its row is gone or too old

**A record batch with no row, whose producer and timestamps are about a day old, is not appended if it may be stored already. It times out, as an unknown outcome. The rest is open.**

## How it showed

The manual admitted it. A retry after a day with no writes to the partition was appended again. Clients that retry for ever by default can reach that.
[Kafka 4.4.0](../runs/against-kafka.md) does the same once `producer.id.expiration.ms` has passed.

## The cause

Events do not name their producer. Only its row does. To keep every row for ever takes memory without bound, since each start of a client is a new producer.

## The fix

The node searches the partition for the record with the newest timestamp, by the index of timestamps, and reads at most 64 MiB.

| the events show | answer |
|---|---|
| the same timestamp, key and value | `REQUEST_TIMED_OUT`. A client keeps its sequence numbers on that. A refusal would make it renumber the records and send them again. |
| none, and nothing since that time is deleted or compacted | It is appended. |
| nothing certain | It times out if its timestamp is from its producer's lifetime, and so may be that of a send. Otherwise it is appended. |

To refuse by the two ages alone was argued, and dropped. It stops every mirror or backfill that has run for a day, at its first old record for an idle partition.
An earlier search [gave wrong answers](bug-311-offset-never-kept.md) because it acknowledged what it found. This one never does.

## What is open

- A retry is still appended if its client gives it new timestamps, or if they are from before the producer began and the events cannot show.
- A retry of a record batch from before cluster version 3 gets no offset, or times out, for the day that its row lasts.

## The tests

`a_retry_by_a_producer_whose_row_has_expired_is_not_appended_again` and `a_forgotten_producers_records_from_its_own_time_are_not_appended_if_no_event_can_show`, in `cli/tests/cluster/kafka`.
`a_forgotten_retry_whose_records_are_deleted_and_older_than_their_producer_is_not_appended` and `a_retry_from_before_cluster_version_3_gets_its_offset` are expected to fail.

## The cost

A producer that never gives up stays at such a record batch until it is restarted. That can also befall new records that are a day late, on a compacted topic or past the retention.
