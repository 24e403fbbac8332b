# A late retry of a record batch from before cluster version 3 got a negative offset

**The node now finds such a record batch among the stored events. The bug stays open where they no longer show its offset.**

## How it showed

A review of [bug 120](bug-120-late-retry-offset.md) found it. A Kafka producer's last record batch on a partition is stored before cluster version 3. The producer sends
it again after its request ID is gone, as after a restore or an outage longer than `--id-window`. The retry succeeded and its records were stored once, but its offset was negative.

## The cause

Before cluster version 3, only the outcome under the request ID has the offset. The producer's row shows that the record batch was stored, but not where.
The row of offsets cannot be written at an earlier cluster version, because every replica must apply an entry alike.

## The fix

The node looks for the records among all the events of the stream partition. The producer's row shows that they were stored, so if they are there once, that is their offset.

## What is open

Events do not name their producer. So the search gives no answer in these cases:

- Some events have been deleted or compacted away, or cannot be read. The copy that is left may be another producer's.
- The same records are there twice.
- The partition is larger than about 64 MiB, which bounds the work for one retry.

Nothing that is stored has the answer in the first two. A search of only the batch's commit time was tried, and [gave wrong offsets](bug-291-offset-of-another-copy.md).

The retry then succeeds with a negative offset. The old rows expire a day after their last write. These answers would be worse:

| answer | |
|---|---|
| an error | The application would send stored records again. Even `DUPLICATE_SEQUENCE_NUMBER` [fails KafkaJS](kafka-producers.md). |
| the offset -1 | librdkafka adds each record's index, and would report the second record at offset 0. |

## The tests

`a_late_retry_of_a_record_batch_from_before_version_3_gets_its_offset` passes, and `so_does_one_whose_records_have_been_deleted` is expected to fail. Both are in
`cli/tests/cluster/kafka/producing.rs`. They wait for the request ID to expire at cluster version 2. The first retries again after an upgrade, and after a restore.

## The cost

Such a retry reads up to about 64 MiB of events.
