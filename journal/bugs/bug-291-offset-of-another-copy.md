# Bug 291: a late Kafka retry got the offset of another producer's records

**The search for an old record batch answers only if it has seen every event of the stream partition, and the records are there once.**

**How it showed.** On two nodes at cluster version 2, many producers sent the same record. A late retry of the one at offset 4 was told 49. On three nodes, records that were stored only once were not found.

**Cause.** The first fix of [bug 311](bug-311-offset-never-kept.md) took the expiry of the producer's row, less a day, for the commit time. But a lifetime begins at the upper bound on the time, and events have the
lower one. The two are equal only on one node. A leap of cluster time moves the expiry too.

**Fix.** The search uses no time. It reads from offset 0.

**Test.** `a_late_retry_never_gets_the_offset_of_another_producer_s_copy`, in `cli/tests/cluster/kafka/producing.rs`.

**Cost.** Such a retry reads the whole partition, and gets no offset if that takes too long.
