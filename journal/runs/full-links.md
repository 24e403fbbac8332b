# Full links, before and after

**Result.** In [the fleet's rig](../../xtask/fleet/README.md), no update fails any more in the four trials that failed thousands. Readers are still 1.5 s late after a failure, where the aim is 1 s, and thirty of them cannot keep up.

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
