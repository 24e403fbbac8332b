# The timing of shared Raft groups

**At 60,000 updates a second, an update costs the nodes 240 µs of CPU, against 318 µs in `7e9ce451`. The new capacity is not established: 80,000 a second passed one full run of three, as 60,000 did for `7e9ce451`. That is far from the goal of 2.8 times the old capacity.**

Each of two sittings had a quiet 32-core VM of its own (AMD EPYC, 128 GiB), with three nodes and the generator together. The two commits ran alternately, and every run is listed.
Times are in ms. CPU is for one update, in µs, and is that of all nodes unless it is called the generator's. The build was `cargo build --release -p kore-cli`, with `-p kore-faults` too for `09d74bc4`.

Nothing else ran in the VM, but its host had other tenants. *Stolen* is how many seconds the VM's cores, all together, waited for the host, from `/proc/stat`.

## Short probes

This compares `7e9ce451` (*old*, with a Raft group for each of the 512 partitions) with `09d74bc4` (*new*, with 48 groups by default). They took three turns each, and a turn was several probes:

```sh
kore bench orders --local 3 --preload 10000 --warm-up 5s --duration 5s --json --rate RATE   # and with --raft-groups 12, and 512
```

A probe has a small table and ends before any key expires, so it does not establish capacity. All were verified, with no failed update and no election.
By the host's own count, the old commit's turns lost 4, 12 and 1 s, and the new one's 5, 8 and 15 s.

### CPU at 60,000 a second

Each cell has the three turns in order.

| commit, groups | median CPU | CPU | p50 | p99 | consumers' p99 | generator's CPU | stolen |
|---|--:|---|---|---|---|---|---|
| old, 512 | 318 | 327, 318, 316 | 11.7, 11.6, 11.1 | 41.7, 20.6, 19.2 | 40.7, 29.0, 27.0 | 73, 72, 71 | 0, 0, 1 |
| new, 512 | 283 | 282, 283, 284 | 9.0, 9.1, 9.2 | 15.5, 15.7, 16.8 | 24.1, 24.7, 25.3 | 58, 61, 59 | 0, 0, 0 |
| new, 48 | **240** | 238, 251, 240 | 8.6, 9.3, 8.7 | 14.4, 19.999, 13.7 | 22.3, 26.1, 21.9 | 58, 65, 57 | 0, 1, 0 |
| new, 12 | 201 | 194, 205, 201 | 9.1, 9.4, 9.4 | 16.7, 15.7, 28.8 | 23.1, 22.8, 34.2 | 56, 61, 58 | 0, 0, 0 |

Sharing groups by itself saves 15% at 48 groups, and 29% at 12. All other changes between the two commits together save 11%.

### Latency at 1,000 a second

| commit, groups | p50 | p99 | consumers' p99 | CPU | stolen |
|---|---|---|---|---|---|
| old, 512 | 2.61, 2.67, 2.51 | 4.52, 4.93, 4.44 | 6.7, 7.1, 6.6 | 2,231, 2,160, 2,109 | 0, 0, 0 |
| new, 48 | 1.90, 2.05, 2.13 | 2.90, 3.19, 3.36 | 5.3, 5.5, 5.7 | 1,642, 1,814, 1,821 | 0, 0, 0 |

### The search for capacity

The rate rose after a pass and fell after a miss. Each setting's probes are in order.

| commit, groups | turn | rate | stolen | p50 | p99 | consumers' p99 | CPU | passed |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| old, 512 | 1 | 70,000 | 4 | 15.6 | 34.1 | 41.6 | 288 | no |
| | 1 | 60,000 | 0 | 10.8 | 18.5 | 26.7 | 312 | yes |
| | 2 | 70,000 | 5 | 16.4 | 78.0 | 82.2 | 281 | no |
| | 2 | 60,000 | 7 | 13.6 | 40.9 | 48.2 | 317 | no |
| | 3 | 50,000 | 0 | 9.4 | 17.7 | 22.6 | 349 | yes |
| | 3 | 60,000 | 0 | 10.5 | 17.6 | 26.8 | 310 | yes |
| new, 512 | 1 | 80,000 | 1 | 12.9 | 22.3 | 34.0 | 247 | no |
| | 2 | 70,000 | 1 | 10.5 | 21.7 | 29.2 | 266 | no |
| | 3 | 60,000 | 1 | 9.1 | 17.2 | 28.5 | 282 | yes |
| new, 48 | 1 | 120,000 | 1 | 17.7 | 33.8 | 45.9 | 153 | no |
| | 1 | 80,000 | 2 | 11.1 | 20.2 | 29.3 | 217 | no |
| | 2 | 40,000 | 0 | 7.9 | 13.0 | 18.2 | 237 | yes |
| | 2 | 60,000 | 5 | 9.7 | 16.8 | 24.9 | 255 | yes |
| | 3 | 80,000 | 11 | 13.4 | 52.8 | 60.6 | 209 | no |
| | 3 | 70,000 | 0 | 9.6 | 19.97 | 26.8 | 226 | yes |
| new, 12 | 1 | 140,000 | 1 | 38.9 | 132.6 | 135.9 | 131 | no |
| | 1 | 100,000 | 1 | 13.6 | 23.6 | 33.5 | 156 | no |
| | 2 | 60,000 | 1 | 9.6 | 22.9 | 28.4 | 209 | no |
| | 2 | 30,000 | 0 | 8.1 | 13.6 | 18.4 | 239 | yes |
| | 3 | 50,000 | 1 | 8.7 | 140.8 | 146.4 | 218 | no |
| | 3 | 40,000 | 0 | 7.9 | 12.2 | 17.6 | 213 | yes |

The new commit keeps up with 120,000 a second, but its latency passes the limit long before that. With 12 groups, three of the five probes at 50,000 and 60,000 missed, though their medians were as usual and little was stolen. The cause was not looked for.

The search was a poor one: one stall spoils a probe of 5 s, and steps of 40,000 then spent probes far below capacity.

## Capacity

This compares `7e9ce451` with `90f8ae18`, with default settings, lengths and preload. An fsync took 0.16 to 0.24 ms.

```sh
kore bench orders --local 3 --json --rate RATE
```

The plan was fixed beforehand: three runs each, at 60,000 and 80,000, and then three at 10,000 more if two had passed, or else at 10,000 less. Time ran out before the new commit's last run.
Every run committed all that was offered and was verified, with no election.

| run | commit | rate | stolen | p50 | p99 | p99.9 | consumers' p99 | CPU | generator's CPU | largest node, MB | passed |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 1 | old | 60,000 | 1 | 12.1 | 31.8 | 46.1 | 39.1 | 323 | 70 | 3,699 | no |
| 2 | new | 80,000 | 4 | 12.1 | 32.8 | 49.6 | 40.3 | 208 | 61 | 3,452 | no |
| 3 | old | 60,000 | 2 | 10.6 | 16.4 | 21.5 | 26.7 | 316 | 68 | 3,605 | yes |
| 4 | new | 80,000 | 5 | 10.0 | 29.0 | 197.4 | 37.4 | 209 | 62 | 3,413 | no |
| 5 | old | 60,000 | 31 | 11.8 | 29.8 | 61.1 | 35.9 | 326 | 74 | 3,652 | no |
| 6 | new | 80,000 | 3 | 9.4 | 15.6 | 22.8 | 24.5 | 206 | 60 | 3,309 | yes |
| 7 | old | 50,000 | 2 | 9.4 | 13.6 | 19.8 | 20.3 | 353 | 74 | 3,456 | yes |
| 8 | new | 70,000 | 2 | 9.0 | 14.4 | 19.8 | 22.8 | 225 | 59 | 3,161 | yes |
| 9 | old | 50,000 | 6 | 10.2 | 17.2 | 23.7 | 23.8 | 366 | 79 | 3,495 | yes |
| 10 | new | 70,000 | 11 | 12.7 | 72.5 | 173.2 | 76.8 | 232 | 65 | 3,283 | no |
| 11 | old | 50,000 | 3 | 10.0 | 15.8 | 20.2 | 23.2 | 362 | 78 | 3,437 | yes |

The highest rates that passed at all are 60,000 and 80,000, a ratio of 1.33. Only the old commit has a rate that passed three times, 50,000; the new one had no full run below 70,000.
In [an earlier sitting](timing-of-the-rule-for-time.md) on such a VM, the old commit passed 70,000 once. So 1.33 is weak evidence.

Four of the five misses have one shape. In runs 1, 2, 4 and 10, each second's p99 steps between about 15 ms and about 30 ms, and stays high for 16 to 40 s. Little CPU was stolen in those runs.
Both commits show it, and runs 4 and 10 of the new one also have seconds of 180 to 250 ms within it. Outside those stretches, the new commit's p99 at 80,000 is about 15 ms.
The cause is unknown. The host's disk and the nodes' own background writes are both candidates, and recording the time of each fsync during a run would be the next step.

## Import

In each turn, `09d74bc4` imported a million rows of CSV into a new `kore dev`, with its three nodes and 16 partitions. That took **1.59, 1.65 and 1.57 s**, and `kore table count` then gave 1,000,000. The old commit cannot read CSV.

```sh
awk 'BEGIN { srand(); print "id,merchant,card,cents,status"
  for (i = 0; i < 1000000; i++) printf "o%07d,m%d,c%09d,%d,paid\n", i, rand() < .3 ? 0 : rand() * 1e5, rand() * 1e9, rand() * 1e5 }' > orders.csv
kore dev & sleep 2
kore table create orders
time kore table import orders orders.csv --key id
```

## Tiered history

This is **one run**, of `09d74bc4`. The S3 server is on loopback, keeps its objects in memory, and adds 20 ms to each request.

```sh
kore-faults tier-speed --size 4GB --rate 40000 --duration 10s
```

| what | result |
|---|---|
| replacing a node, with 0.25, 1 and 4 GB of history | 1.1, 0.9 and 0.9 s |
| replay of one partition, 0.51 GB | 592 MB/s |
| replay of all eight, 4.04 GB | 2,379 MB/s |
| the main job at 40,000 a second, alone: p50 / p99 / p99.9 | 8.4 / 15.1 / 21.2, none failed |
| the same beside a replay, which read 503 MB/s | 8.9 / 17.2 / 26.4, none failed |
