# The main job for half an hour, and beside other work

**Memory and disk were flat for 30 minutes at a low rate, with a tier. At half of capacity the job missed its 20 ms beside a standby, an export and a replay, in every run.**
All of those runs were verified. The scripts are in `lab/` at `33e5e1d9`.

## Thirty minutes with a tier

`5e9d2a8b` ran on 16 very busy cores, with every file in memory, 100,000 lasting rows, `--disk-limit 1280MiB` and a log of 160 MiB.
It was offered 10,000 updates a second, and committed 6,043. The other 7.1 million failed: the generator was short of CPU, and sent the median update 4.9 s late. There were 38 elections.
So the tier came to only three times a disk's limit, and not ten. The table has the most that any node used since the last column, in MiB.

| minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| memory | 1,159 | 1,259 | 1,298 | 1,348 | 1,348 | 1,182 | 1,215 | 1,105 | 1,140 | 1,303 |
| disk | 912 | 946 | 916 | 910 | 916 | 912 | 910 | 895 | 901 | 917 |
| the tier | 528 | 1,022 | 1,534 | 1,906 | 2,268 | 2,438 | 2,749 | 2,980 | 3,154 | 3,678 |

A first try committed nothing after 45 s. The benchmark's log of 2 GiB was larger than the disk limit, and kept two nodes near it. The log now gets at most a quarter of a given limit.

## At half of capacity

One AMD VM with 32 cores ran the code of `c8a9fdcf` before its last rebase, at 60,000 updates a second. Capacity was taken as 120,000, from short probes on another such VM. The host stole 0.1 to 1.5%.
Runs measured 30 s after 30 s of warm-up, and those with a replay 25 s after 10 s. The S3 server and everything else shared the cores. **There was no plain run of the same length,** so these do not show what each costs.

| beside | p50, ms | p99, ms | the generator's own p99 delay, ms | |
|---|---|---|---|---|
| a follower and a one-node standby, each 80 ms from the store | 10.6, 9.7, 7.8 | 97, 168, 82 | 45, 104, 20 | The longest pauses seen were 10, 20 and 18 ms. The worst lags were 45, 38 and 35 s. |
| an export every 10 s | 10.0, 11.5, 9.2 | 24, 52, 23 | 1, 8, 1 | An export of 4.3 million rows took 30 to 34 s, so they ran without a break. |
| a replay from a store 20 ms away | 44, 28, 32 | 217, 139, 136 | 171, 93, 91 | It read 497, 416 and 415 MB/s. |
| nothing, for 10 s on the replay's cluster | 18 | 62 | | |

- The standby ended its first copy only 12 to 21 s into the measurement. So its lags include that copy, and its steady lag is not known. The warm-up was too short.
- An idle cluster replayed at 2,300 MB/s, and one partition at 586. A node was replaced in 0.9 s with 0.3 GB of history, and in 1.0 s with 3 GB. Those are single runs.
- Beside the standby and the replay, the generator itself was often late. Busy shards keep most cores for themselves, so the rest may have been too few. That was not tested.

## At 0.8 of capacity

One run of about 210 s offered 96,000 a second, and kept events for 30 s. It committed 95,342, with a p50 of 17 ms and a p99 of 896, and over 0.1% failed.
The p99 of every fifth second was from 12 to 141 ms in the first minute, 13 to 73 in the second, 14 to 1,614 in the third, and 13 to 295 in the rest. The script failed to record memory and disk.

## Rehearsals

These are single runs of `5e9d2a8b` at 35,000 a second, on 16 cores, for 10 to 20 s, with every file in memory.

| beside | p99, ms | |
|---|---|---|
| a follower, and a standby on other cores, with no delay | 8.4 | Cuts paused for 3 ms, and the worst lag was 2.6 s. |
| an export | 38, 11 | |
| `--replay` of 512 partitions, from objects of a second's events | 96, 157 | 136 and 121 MB/s. The second was profiled. |
| `kore-faults tier-speed` | 87, and 67 with no replay | 461 MB/s |

The profile showed the tier's cache searching all its parts for one to evict, under a lock. With a full cache of small parts, a miss now takes 0.20 to 0.27 µs, where it took 34 to 35.
That is three runs of each in a loop. The gain for a whole replay was not measured.
