# A thread for the hot partition

**Decision.** A busy shard migrates its other partitions to the node's other shards.

## The problem

The hot merchant's partition shared its thread with a sixth of all the others. At 100,000 updates a
second that thread was 64 to 82% busy after giving away nearly all its clients. At 150,000 it was
93 to 100% busy, where the others were at 80 to 86. Every update passes through six or seven threads,
so the slowest sets the 99th percentile.

## Options

| option | |
|---|---|
| Have the planner move that shard's leaders to other nodes | It needs no new mechanism. But it takes seconds, the followers stay, and the leaders land on the shard of the same number, which already follows the hot partition. Not built. |
| Many small workers for each thread, moved whole | Each would have its own chunks, inbox and buffers, at a cost in every round. Not built. |
| **Hand one partition's host to another shard** | Chosen (`39e12e3`). It costs nothing until it is used, takes microseconds, and no other node can tell. |

[cores.md](cores.md) had ruled this out, because a partition's places in the log are its worker's own.
That was one enum: a place is either in a chunk that only its writer can find, or fixed.

## What had to be right

- **Order in the log.** A host moves only when all that it has written is synced.
- **Trimming.** The giver keeps the log for it until the taker has said that it does. The workers'
  needs are now read under one lock, or a need could be missed as it passed between two.
- **Mail under way.** A shard passes on what is for a partition that it gave away, and a reply goes
  back to the thread that named the job.
- **Maps.** An independent review saw that a host could reach a shard that had yet to hear of the map
  that opened it, and be discarded. Such a shard now sends it back.

The simulator moves partitions at random in 40% of its runs.

A first version went by the position of a record, where the log is kept by the start of its chunk.
Reading it over caught that before any test ran.

## What it came to

At 150,000 a second the hot node's six threads were 87 to 94% busy, and the other nodes' 73 to 81%:
even within each node, as intended. That left the nodes uneven, so the planner now moves leaders
after 4 s, and not 10 (`9b6f0eb`). These are single short runs, and we did not run capacity with and
without.

Followers now also apply after 16 KiB, and not 24 entries. The hot partition's entries are large, and
its followers' threads had been making rounds of several milliseconds.

## What it costs

A ceded partition's replicas talk through one more thread in each direction. In the first ten seconds
of a run some twenty partitions a second moved, partly in answer to cores that the host had slowed.
We have not looked at whether that settles.

## Leaders first

A round now settles its leaders and sends what they have, before followers apply and timers run.
By our sums that takes half a millisecond off an update. Two pairs of short runs at 130,000 a second
could not show it: medians of 8.8 and 9.6 ms without, and 9.4 and 8.7 with.

## Seven shards a node, again

With the threads even, 21 shards were tried again, with the generator and the chores sharing the
other 11 cores in three ways. In each the generator's threads reached 85% or more and ran hundreds of
milliseconds late. An update costs the generator a little under half of what it costs the shards, so
18 and 9 it stays.

## A rule that random seeds do not reach

The mutant `sim-cede-drops-need`, in which a shard adopts a partition and does not hold on to the log
that it needs, survived 2,000 seeds at `2bf8c36`. We think that is because the shard works out its
needs again within 50 ms, and a segment must be deleted inside that time. A unit test in
`shard/migration.rs` now checks the order of the effects, and catches it.
