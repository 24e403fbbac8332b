# Full links, before and after

**Result.** In the fleet's rig, no update fails any more in the four trials that failed thousands.

Each cell is one run, in Kore's time, on a machine with a load average of 60 to 160 on 32 cores. *Late* is the benchmark's `bystander_consumer_pause_ms`.

| trial | before: failed | p99, ms | late, s | first controller: failed | p99, ms | late, s |
|---|--:|--:|--:|--:|--:|--:|
| `hot-leader` | 0 | 694 | 2.3 | | | |
| `hot-leader packets=9000` | 3,610 | failed | 11.8 | 0 | 644 | 4.7 |
| `hot-follower` | 0 | 1,127 | 4.4 | 0 | 253 | 3.8 |
| `two-in-a-row` | 1,345 | failed | 3.6 | 0 | 1,204 | 3.8 |
| `crowd` | 3,404 | failed | | 0 | 591 | |
| `big-events` | 1,783 | failed | | 0 | 259 | |
