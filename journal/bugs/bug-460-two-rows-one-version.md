# Bug 460: a Kafka producer's two rows had one version

**The row of a producer's offsets gets a version of its own.**

**How it showed.** A replica that had loaded a checkpoint kept some producers' rows for good, while the others expired them. So replicas could judge a
returning producer's record batch differently. And if a producer's row was replaced alone, as after a gap, and the producer then stopped, every
replica of the partition panicked when the old row was due, and again at each start.

**Cause.** [The fix of bug 120](bug-120-late-retry-offset.md) wrote the second row with the first one's version and TTL. A table's index of expiries is keyed by
exactly those two, so one row's entry replaced the other's, or was removed in its place. The simulator has no Kafka producer.

**Fix.** The second row takes the next version. It is written only from cluster version 3, which is unreleased.

**Test.** `partition/tests/producers.rs`, and `random_batches_are_serializable_and_followers_agree`, whose followers restart from their checkpoints.

**Cost.** None.
