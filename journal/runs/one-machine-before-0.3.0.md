# One machine, before the rules of 0.3.0

**Result.** Three nodes and their load on one 32-core VM have a capacity of about 65,000 updates a second. The disk is the first limit, and the CPU the second.

These are release builds of `aee78dda` on a quiet AMD Zen 3 VM, with `kore bench orders --local 3 --rate RATE`. Each cell has three runs, with 30 s measured.

| offered | data | p99, ms | written, GB |
|--:|---|---|--:|
| 65,000 | disk | 19, 28, 20 | 31 |
| 90,000 | disk | 146, 369, 69 | 38 |
| 90,000 | tmpfs | 10, 9, 9 | |
| 115,000 | tmpfs | 11, 12, 12 | |
| 90,000 | disk, `--log-size 512MiB` | 13.5, 27, failed | 36 |

The last row had another VM, whose host took 12, 140 and 68 s of CPU from those runs, so it is a lead and no proof.
On the disk, most seconds have a p99 of 11 ms, and stretches of 5 to 12 s have 20 to 750.

These are of three runs of 30 s or less:

| what | figure |
|---|---|
| the most that is committed on a tmpfs | 145,000 to 171,000 a second |
| CPU for an update, at 130,000 a second | 133 to 137 µs in the nodes, and 56 to 60 in the generator |
| 1 ms on every round trip and sync, at 50,000 a second | p50 17 ms, p99 21 to 26 |
| capacity on eight cores | about 20,000 a second |

One run of `kore bench footprint --keys 10000000`, on another 32-core VM that was busy, took 7,457 MB: 98 B for a key beyond its 667, and 49 B in the second half. The restart took 5.1 s.

PostgreSQL 15 with an outbox and a synchronous standby passed the job on that VM at 14,600 to 17,400 a second, in trials of 4 s. Its relay was the limit: its commits kept within 20 ms at 22,600.
On a faster Intel VM it did 64,400 a second of an easier job, with no read and a closed loop. The manual gives no comparison, since these trials are short and uneven.
