# Bug 120: a late Kafka retry was acknowledged with a negative offset

**A Kafka retry that comes after the ID window gets its original offset.**

**How it showed.** A retry after an outage longer than `--id-window`, or of the first record batch after an epoch bump,
succeeded with a negative offset or got `DUPLICATE_SEQUENCE_NUMBER`.

**Cause.** Only the outcome under the request ID had the offset. The producer's row is written by the same batch, before the
offset is known.

**Fix.** When a partition applies a producer's record batch, it also writes a second row with the offsets of the last five.
It does so only if the producer's row lists its recent record batches, which begins at cluster version 3, so older entries
replay as they did.

**Test.** `a_late_retry_is_a_duplicate_and_an_old_epoch_is_fenced`, in `cli/tests/cluster/kafka/producing.rs`, which used to
allow for the negative offset.

**Cost.** A second row of up to 110 bytes for each producer and partition, written with each record batch.

**Review.** A record batch that was stored before cluster version 3 has no such row. That is [bug 311](bug-311-offset-never-kept.md).
