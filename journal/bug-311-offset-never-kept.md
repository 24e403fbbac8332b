# A late retry of a record batch from before cluster version 3 gets a negative offset

**This bug is open. The retry succeeds and its records are stored once, but the offset in the answer is one that no record has.**

## How it showed

A review of [bug 120](bug-120-late-retry-offset.md) found it. A Kafka producer's last record batch on a partition is stored before cluster version 3. The producer sends
it again after its request ID is gone, as after a restore or an outage longer than `--id-window`.

## The cause

Before cluster version 3, only the outcome under the request ID has the offset. The producer's row shows that the record batch was stored, but not where.

## Why it is open

- Events do not name their producer, so a search by contents could give another producer's offset.
- An error would have the application send stored records again. Even `DUPLICATE_SEQUENCE_NUMBER` [fails KafkaJS](kafka-producers.md).
- The row of offsets cannot be written at an earlier cluster version, because every replica must apply an entry alike.

A negative offset is how Kafka's clients say that an offset is unknown. The old rows expire a day after their last write.

## The test

`a_late_retry_of_a_record_batch_from_before_version_3_gets_its_offset`, in `cli/tests/cluster/kafka/producing.rs`, is expected to fail. It waits for the
request ID to expire at cluster version 2, and restores no backup.
