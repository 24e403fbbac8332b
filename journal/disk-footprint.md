# The stalls were the host's cache

**Decision.** Runs overflowed the host's disk cache. The log is now kept to 2 GiB, and checkpoints are
smaller.

## The problem

Full runs failed on stalls that short ones never showed, even at 57,000 updates a second
([baseline.md](runs/baseline.md)). Once the CPU could bear 150,000, the failure was plain. For ten or
twenty seconds the disk took 1,200 MB/s at a millisecond a write. Then it fell to about 450, at 10 to
20 ms a write, on both of the VMs that we use.

## What the disk is

A throwaway C loop made direct writes of 256 KiB, each synced, on a fresh 32-core VM:

| written | for | result |
|---|--:|---|
| 700 MB/s, over and over on 0.6 GB | 44 s | kept up |
| 700 MB/s, over and over on 7 GB | 54 s | kept up |
| 600 MB/s, all new | 54 s | kept up for 23 s, and then took 300 MB/s |
| 250 MB/s new, and 450 over and over on 1 GB | 70 s | kept up for 49 s, and then 205 and 365 |
| the same, on 7 GB | 70 s | fell behind after 47 s |

So it behaves as a cache of some 13 GB in front of a disk that takes 300 MB/s, and its "sync" of
0.15 ms reaches only the cache. **What counts is how much of the disk a run covers**, and three nodes
share it. At 80,000 a second a run covered 26 GB.

A real disk of 300 MB/s could not bear 100,000 a second, at 3.2 KB of log an update. One of 2 GB/s
would have no trouble. We did not want to design for this cache, so we made only changes that stand
on their own.

## What changed

| change | why it stands | commit |
|---|---|---|
| The log is kept to 2 GiB, and not 4 | A restart replays half as much. At 100,000 a second the disk took 500 to 550 MB/s with 1, 2 or 4 GiB, and the CPU was the same with 1 and 2. | `7bc830c` |
| One mark stands for all the rows that have expired | A tombstone for each was a sixth of a checkpoint, by our sums. | `3463034` |
| A busy log has four segments ready, and writes no zeroes once it has run out | Zeroes doubled the writes just when the disk was behind, and a flush could wait for the manifest's sync. | `677a12b`, `2671603` |
| Partitions' segments end at different times | They were all made and deleted in the same second. | `2764891` |

A smaller log has a price: a node that is away for more than about 10 s at 150,000 a second needs
checkpoints, where it had 20.

## What it came to

Runs of 85 s on a fresh VM (AMD), at about `2764891`, one each. The host held back our cores
for the seconds in the last column, summed over all 32.

| offered | log | events kept | covered | slowest second's mean write | p50, p99, ms | held back |
|--:|--:|--:|--:|--:|--:|--:|
| 80,000 | 4 GiB | all | 26 GB | 1.4 ms | 12.7, 124 | 173 |
| 100,000 | 2 GiB | 10 s | 18 GB | 1.6 ms | 15.1, 59 | 50 |
| 100,000 | 1 GiB, and checkpoints rewritten sooner | 10 s | 16.5 GB | 1.5 ms | 13.0, 40 | 2 |

That host's disk was never throttled, even at 26 GB, so the cache is not the same everywhere, and
these runs do not show that the changes help. They show the second cause: other tenants. Rewriting
checkpoints sooner was not kept, as it wrote up to 900 MB/s.

## A wrong turn: dropping events sooner

`97288f8` had the benchmark keep events for only 10 s, to cover 7 GB less. `93fe90e` took that back.
These file systems tell the disk of each deletion at once, and the disk does nothing else meanwhile.
On the development VM (Intel), one run each:

| offered | log | events kept | p50, p99, ms | what happened |
|--:|--:|--:|--:|---|
| 120,000 | 4 GiB | all | 13.7, refusals | throttled at 17 GB, and for a third of the run |
| 120,000 | 2 GiB | 10 s | 10.5, 105 | never throttled; a write took 0.2 to 1.1 ms |
| 105,000 | 2 GiB | 10 s | 8.6, 261 | 14 bad seconds, and a stall of 650 ms |
| 105,000 | 2 GiB | all | 7.7, 18.7 | passed |

So on such a disk, a stream that drops a hundred megabytes a second in small files will have a longer
tail than the benchmark shows. Using those files again, as the log does, is the remedy to try.

## What is left

At 100,000 a second the table and the request IDs alone are 6.6 GB on three nodes, and their
checkpoints grow to twice that before they are rewritten. Keeping rows that will expire in files of
their own would save most of the rewriting. Each key is also in the log twice, for its condition and
for its write, which is about 7% of the log.
