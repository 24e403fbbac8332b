# A late retry of a record batch from before cluster version 3 got a negative offset

**The node now finds such a record batch among the stored events. The bug stays open where they do not show it, since nothing else that is stored does.**

## How it showed

A review of [bug 120](bug-120-late-retry-offset.md) found it. A Kafka producer's last record batch on a partition is stored before cluster version 3. The producer sends
it again after its request ID is gone, as after a restore or an outage longer than `--id-window`. The retry succeeded and its records were stored once, but its offset was negative.

## The cause

Before cluster version 3, only the outcome under the request ID has the offset. The producer's row shows that the record batch was stored, but not where.
The row of offsets cannot be written at an earlier cluster version, because every replica must apply an entry alike.

## The fix

The node looks for the records among all the events of the stream partition. The producer's row shows that they were stored, so if they are there once, that is their offset.

The search goes on for as long as the request may take, which is up to 5 s. At first it stopped at 64 MiB.

## What is open

Events do not name their producer. So the search gives no answer in these cases, and no other search could:

- **The same records are there twice.** Let two producers swap their turns, and the events and the sequence numbers in their rows are the same. The rows' expiry does not give the commit time:
  a search of only that time was tried, and [gave wrong offsets](bug-291-offset-of-another-copy.md).
- **Some events have been deleted or compacted away, or cannot be read.** The copy that is left may be another producer's, as above.
- **The partition cannot be read in time.** Any event that was not read may be a second copy. To go on over many retries would only move the bound to the client's delivery timeout. The client
  would then report a failure for records that are stored, and the application might send them again.

Kafka has the same state, a duplicate whose offset the broker no longer has, and gives it the offset -1. The old rows expire a day after their last write, and then the state cannot arise.

| answer | what clients do |
|---|---|
| `DUPLICATE_SEQUENCE_NUMBER` | It says no more than a success does, and it [fails KafkaJS](../kafka-producers.md). |
| success and -1 | The Java client and franz-go give -1 to every record. librdkafka adds each record's index, and would report the second record at offset 0. |
| success and -65,536 | No record reaches 0. But in Java `hasOffset()` is true for any number but -1. |

So a connection whose `ApiVersions` request names the Java client or franz-go gets -1, and any other gets -65,536. No client is shown an offset that a record could have, and none sends the records again.

A record batch that was not the producer's last is [known only by its records and their timestamps](bug-431-old-retry-refused.md). That leaves two more cases:

- **Its records may be gone.** A success could lose them, and a refusal could double them. So the retry times out until the producer gives up, which franz-go by default never does.
  Restart such a producer within a day: once its row has expired, the records are stored again.
- **Other records come under its sequence numbers**, because the producer has given up on it. If an exact copy of those is stored, timestamps included, they are acknowledged with that copy's offset.

## The tests

`a_late_retry_gets_its_offset_though_its_records_have_been_deleted` and `other_records_are_no_duplicate_though_another_producer_has_stored_the_same` are expected to fail. These pass:

`a_late_retry_of_a_record_batch_from_before_version_3_gets_its_offset`, `a_late_retry_from_before_version_3_gets_its_offset_in_a_large_partition` and
`each_client_is_told_in_its_own_way_that_a_late_retry_has_no_offset`, in `cli/tests/cluster/kafka/producing.rs`. They wait for the request ID to expire at cluster version 2.
The first retries again after an upgrade, and after a restore.

## The cost

Such a retry reads events for up to 5 s.

**Closed since.** The search and its tests are deleted, because it could acknowledge records that were never stored. A retry of an old row's last record batch succeeds with no offset, and any other times out.
