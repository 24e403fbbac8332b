# Large reads on many partitions could pass the memory limit

**All of a shard's leaders share one budget for the values that they read as participants, and a home counts what a batch will read there.**

## How it showed

Every replica of a participant keeps the values that an intent has read until the batch ends, and so does home. [Bug 97](bug-097-memory-spikes.md) bounded them at 8 MiB and one more
batch for each partition. Nothing bounded their sum, so a client that read on hundreds of partitions at once could take gigabytes. Reads of up to 4 KiB were not counted at all, and nor
were those at home, though each can be 16 times what its part counts for.

## The fix

A participant's leader looks up the sizes before it logs a Prepare, and takes them from its shard's budget. That is the shard's budget for batches in flight, divided by the number of
nodes, because a node also keeps what the leaders on other nodes have read. It is at least 4 MiB, which is what one batch may read, and the last batch may pass it.
Reads of up to 4 KiB have a reserve on top. The partition counts what its intents have read, so a new leader counts those that it inherits.

The values may grow before the Prepare is applied, and a client that can write can arrange that. So the leader logs the Prepare with a lower limit on reads, a quarter above what it
found. If the batch passes only that, the leader sends its vote as a conflict. Replicas apply the entry as they always did, so this needs no new format.

A participant that has no room says so, and logs nothing. The coordinator waits for the other votes before it tries again. Otherwise a batch that reads far too much
would fill the budget by itself in each attempt, and never get its abort.

At home, the values count as part of the batch, against the budget for batches in flight.

## The tests

The simulator's `large_reads.rs` has them. `participants_share_a_budget` replaces a test in the commit crate, whose leaders had no node to share. That crate has
`values_that_grow_before_a_prepare_is_applied_are_not_kept_and_the_batch_tries_again`.

On three real nodes with a limit of 512 MiB, two shards and 128 partitions, batches that each read 4 MB away from home took the nodes past 1,000 MiB. They now peak at about 350 MiB, also
if the values grow meanwhile. A node with many shards and little memory can take more, as each shard's budget is at least 4 MiB.

**Review.** Some batches still never got their abort, which is [bug 252](bug-252-abort-without-room.md). Others could starve, which is [bug 253](bug-253-readers-starve.md).

## The cost

Intents whose home is down keep their room. If they fill a shard's budget, batches that read over 4 KiB on a participant of that shard are refused as contended until that home is back.
A participant copies a Prepare that reads, and the batch tries again if those values have just grown. A home decodes its part of a batch that reads once more.
