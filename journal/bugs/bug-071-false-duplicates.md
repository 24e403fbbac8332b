# Bug 71: new Kafka records were acknowledged as duplicates

**A Kafka record batch counts as a duplicate only if it matches one that was appended.**

**How it showed.** franz-go 1.21 gave up on a record batch of ten that had committed, and used its sequence numbers for the
next nine records. All nine were acknowledged, and none was written.

**Cause.** Any range of passed sequence numbers got `DUPLICATE_SEQUENCE_NUMBER`, which means success, unless it had a known
request ID or ended where the last record batch did.

**Fix.** The producer's row lists the range and the digest of its last five record batches, which is as many as a client has
in flight. Anything that matches neither one of those nor a stored outcome gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. The request
ID's fingerprint covers only the row's first 14 bytes, as it did, so a retry still gets its original outcome.

**Test.** `other_records_inside_a_committed_record_batch_are_no_duplicate`, in `cli/tests/cluster/kafka/producing.rs`.

**Cost.** A producer's row is up to 80 bytes longer, from cluster version 3. Before that version, a retry that came after
the ID window was refused unless it was of the last record batch. That was [bug 431](bug-431-old-retry-refused.md).

**Review.** An independent review read this fix with those of bugs 75 and 120. It followed retries that are pipelined, late, or
after a skipped gap, and other records under the same numbers, and found no way to a false success or a second append.
