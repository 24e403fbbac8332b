# How many logs, and how many flushes at once

**Decision.** A node has one log. Up to four syncs overlap when the disk is slow.

All figures are from a 32-core VM that ran nothing else, with one virtio disk (one queue,
mq-deadline, ext4).

## What the disk can bear

Three nodes at 150,000 updates a second write about 500 MB/s of log to it. A throwaway C loop made
direct writes and syncs to files of zeroes, for 1.5 s a row, once. Times are µs for a flush.

| logs | offered | flushes a second | p50 | p99 | max |
|--:|---|--:|--:|--:|--:|
| 3 | one sector at a time | 17,800 | 159 | 284 | 969 |
| 3 | all that it takes: 2,170 MB/s | 1,040 | 2,906 | 4,543 | 4,776 |
| 3 | 500 MB/s | 13,200 | 220 | 361 | 876 |
| 3 | the same, with `O_DSYNC` for the sync | 13,300 | 220 | 356 | 1,745 |
| 3 | 500 MB/s, a flush each ms | 2,800 | 153 | 428 | 838 |
| 21 | the same | 19,400 | 281 | 610 | 1,152 |
| 3 | a flush each ms, and 300 MB/s of writeback | 2,780 | 217 | 731 | 1,035 |
| 3 | and real-time I/O priority for the logs | 2,650 | 198 | 641 | 38,435 |
| 3 | and idle priority for the writeback too | 2,630 | 215 | 1,665 | 62,003 |
| 3 | 300 MB/s, and 200 of writeback, no priorities | 2,670 | 142 | 612 | 47,318 |

The disk is not the limit. `O_DSYNC` saves a system call and no time. Priorities do not help, and a
stall of 40 to 60 ms came in three of the four rows with writeback, with priorities and without; its
cause was not found. No core spent more than 11% on interrupts. In the main job at 110,000 a second
(`b89e528`) the disk took 810 MB/s, zeroes for new segments included, and a write took 340 µs.

The log hashed each byte twice, for its block and for its flush. It now does so once (`55586c6`), and
hashing fell from 1.3 µs an update to 0.3, at twice the rate. The one copy, into aligned blocks, stays.

## One log for a node, or one for each worker

The rival (`2743beb`, removed in `024927b`) gave each worker a log, a flusher and an equal share of
the log's budget. It ran the main job, verified. It would not have noticed damage to a shard's log,
nor survived a change in the number of shards. Each row is a run of 4 s, with 21 shards a node.

| offered | | p50, ms | p99, ms | server's CPU, µs |
|---|---|--:|--:|--:|
| 60,000 | one log | 8.5, 9.3 | 29.1, 30.1 | 257, 260 |
| | one each | 10.8, 11.5 | 23.8, 27.6 | 272, 277 |
| 80,000 | one log | 15.5 | 84.7 | 211 |
| | one each | 15.8 | 32.1 | 220 |
| 60,000, syncs 2 ms longer | one log | 16.8 | 25.7 | 261 |
| | one each | 17.1 | 26.3 | 256 |

At 80,000 the flushers took 5.5 µs an update with one log and 17.8 with many. The rival's p99 was
lower in three pairs of four, but in each of those the generator itself ran later with one log (6, 6
and 21 ms against 1, 2 and 3), so we cannot say that it is the log's doing. On a slow disk it gains
nothing, since a worker still waits for its own last sync.

One log stays. It has the lower median, mostly costs less, lets partitions move between shards, and
gives a witness one position to vouch for.

## Overlapping flushes

With one flush at a time, a chunk waits for half a sync on average before its own begins, and an
update waits so twice. A throwaway patch that only put off the answers showed what overlap could give:
13.0 and 20.2 ms in place of the 16.8 and 25.7 above.

So when syncs take over a millisecond, up to four are under way, evenly spaced (`1ee4bdc`). A faster
disk is still synced by the flusher itself, with no hand-over. One run each:

| offered | p50 / p99, ms | with syncs 2 ms longer |
|--:|--:|--:|
| 1,000 | 1.9 / 2.8 | 6.8 / 7.9 |
| 70,000 | 6.6 / 16.1 | 11.4 / 17.5 |

The median rises by little more than the two syncs themselves. This holds for a device that can do
several syncs at once, as network storage can and as `--fsync-delay` does. One that takes them in
turn would gain nothing (argued: we have no slow device).

It cost three things in the log:

- A crash can now keep a later flush and lose an earlier one, which used to mean damage. So each block
  says how far the log was synced when it was written, and only that counts as evidence. Damage to the
  last four flushes, and not just the last, can pass for a crash.
- Such a later flush would come back to life if the same bytes were flushed again before it. Recovery
  blanks it. A property test fails without that, and without the rule above.
- Linux reports a failed write once for each open file. So flushes that overlap do not share one, and
  they are acknowledged strictly in order.

The simulator overlaps two flushes at the moment of a crash, and otherwise has one at a time.
