# Full links, before and after

**Result.** In [the fleet's rig](../../xtask/fleet/README.md), no update fails any more in the four trials that failed thousands. With [relays](#with-relays), thirty readers keep up, and readers are usually under 1 s late, but not always after the leader's failure.

Each group of cells is one run, in Kore's time, on a machine with a load average of 30 to 160 on 32 cores. The builds did not take turns, and the later ones have other work on the commit path too. Every answer was verified.
*Late* is the benchmark's `bystander_consumer_pause_ms`. The *first controller* is the one that [bulk-budget](../bulk-budget.md) describes under what went wrong.

| trial | before: failed | p99, ms | late, s | first controller: failed | p99, ms | late, s | now: failed | p99, ms | late, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `hot-leader` | 0 | 694 | 2.3 | | | | 0 | 359 | 1.5 |
| `hot-leader packets=9000` | 3,610 | failed | 11.8 | 0 | 644 | 4.7 | 0 | 615 | 5.3 |
| `hot-follower` | 0 | 1,127 | 4.4 | 0 | 253 | 3.8 | 0 | 361 | 1.5 |
| `two-in-a-row` | 1,345 | failed | 3.6 | 0 | 1,204 | 3.8 | 0 | 1,565 | 1.3 |
| `crowd` | 3,404 | failed | | 0 | 591 | consumers' p99 was 15 s | 0 | not kept | |
| `big-events` | 1,783 | failed | | 0 | 259 | | 0 | not kept | |

The last runs of `crowd` and `big-events` had medians of 471 and 299 ms. The first controller's had 123 and 69 ms. The machine was at its busiest then, but that was not shown to be the cause.

Three runs of 32 s had unoptimized builds between those two. `hot-leader` was 1.4 s late. `hot-follower` was 1.8 s late, and then **9.4 s, with a p99 of 2,214 ms,** in a run whose nodes were too short of CPU to answer for their metrics. None failed an update.

On loopback, twenty groups read 1,000 events a second of 4 KB, with the builds in turn. The consumers' p99 was 332 and 4,653 ms before, and 369 and 792 now. An earlier run of the new build had 5,235. That shows only how busy the machine was.

## With relays

Each figure is one run, with a load average of 120 to 210. The old and new builds took turns twice in each of the first two trials. No update failed, and every answer was verified. Some runs were cut to 22 to 30 s, with the same fault.
The middle column has [relays](../relays.md), but not the three fixes that followed.

| trial | figure, in s | before | relays alone | now | the last run, of the same program |
|---|---|--:|--:|--:|--:|
| `hot-follower` | late | 2.4, 1.5, 1.8 | 1.5, 1.3 | 0.62, 0.45, 0.50, 0.53 | **4.7** |
| `hot-leader` | late | 1.6, 1.6 | 1.3 | 0.46, **1.7, 1.1,** 0.76 | **7.9** |
| `hot-leader packets=9000` | late | | | **7.0, 1.9** | **2.7** |
| `crowd` | consumers' p99 | | 1.1 | 1.5, 0.40 | **24** |
| `two-in-a-row` | late, at each failure | | | 0.20 and 0.86 | |
| `big-events` | consumers' p99 | | | 0.26 | |

- **The four last runs ran together,** and their writers' medians were twice the usual. The load generator's own p99 of lateness was 27 to 51 ms, against 1 or 2 in the four before, so the machine was likely too short of cores.
- **In both late runs of `hot-leader`,** the new leader's limit on bulk fell to 2 or 3 MB/s while it was short of packets. That likely held back the readers of its other partitions.
- **With `packets=9000`,** feeds stayed at a follower whose limit was 2 to 16 MB/s, while the other was idle. Commit `7c853be0` moves such a feed. It was taken up at [a second reading](../relays.md#what-a-second-reading-found).
- **An empty node at 20 ms** still gets 156 MB/s, or 178 until its last chunk. Each of its two connections was at times held by the kernel's 4 MiB of send buffer.
