# A batch that had to abort could be retried until its deadline

**Once any participant has voted against, the coordinator does without those that had no room for their reads. It asks the partition of the request ID again, for the ID alone.**

Since [bug 182](bug-182-reads-on-many-partitions.md), a batch that would read far too much fills its shards' budgets by itself, so some participants answer that they have no room. The
coordinator did without them only if another had voted that the reads were too large, and never without the ID's partition. So such a batch was refused as contended, on an idle
cluster and at every retry, if its ID was on one of the last partitions, or if a condition failed before the reads.

The ID's partition must still vote, because it may know of a duplicate, and must store the abort. A Prepare of the ID alone reads nothing, so it needs no room.

The tests are the two in the simulator's `large_reads.rs` whose names end in `no_room`. The cost is one more round trip for such an abort.
