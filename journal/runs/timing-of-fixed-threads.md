# The timing of fixed threads

**`1329ae11` passed 100,000 updates a second in two runs of three, on a busy host. The same sitting gave no capacity for `7e9ce451`, so there is no ratio. The goal of 250,000 is missed.**

Each section had a 32-core VM of its own (AMD Zen 3, 128 GiB), with the nodes and the generator together. The build was `cargo build --release --bin kore`. Times are in ms, and CPU is that of all nodes for one update, in µs.
Nothing else ran in the VM, but its host had other tenants. *Stolen* is how many seconds the VM's cores, all together, waited for the host.

## Capacity

A run was `kore bench orders --local 3 --json --rate RATE`, at the default lengths and preload. Every run is listed, in order, and all were verified. An fsync took 0.16 to 0.27 ms.
*Write* is the device's mean time for a write, in its worst second.

| rate | commit | stolen | write | p50 | p99 | consumers' p99 | CPU | passed |
|--:|---|--:|--:|--:|--:|--:|--:|---|
| 55,000 | `7e9ce451` | 150 | 104 | 21.7 | 758,510 failed | 1,654 | 377 | no |
| 100,000 | `1329ae11` | 38 | 1.7 | 9.5 | 18.6 | 29.4 | 159 | yes |
| 110,000 | `1329ae11` | 201 | 35 | 14.3 | 395,601 failed | 539 | 155 | no |
| 100,000 | `1329ae11` | 12 | 1.0 | 9.3 | 15.3 | 26.7 | 157 | yes |
| 50,000 | `7e9ce451` | 54 | 3.5 | 11.9 | 30.7 | 36.8 | 362 | no |
| 100,000 | `1329ae11` | 181 | 68 | 36.6 | 935,943 failed | 1,917 | 165 | no |
| 110,000 | `1329ae11` | 132 | 13 | 15.2 | 457 | 460 | 150 | no |
| 45,000 | `7e9ce451` | 91 | 70 | 16.6 | 308,042 failed | 1,046 | 394 | no |
| 40,000 | `7e9ce451` | 12 | 21 | 9.0 | 13.5 | 19.2 | 406 | yes |

Every run that lost over 50 s missed, and every other passed. So both rates are lower bounds: `7e9ce451` has [passed 70,000](timing-of-the-rule-for-time.md#capacity) on a quiet host.

A bare prototype of the protocol, which is not in this repository, ran between them, with 8 s measured. It too passed only 100,000, though it missed 150,000 with nothing stolen. The cause was not looked for.

| rate | stolen | p50 / p99 | CPU |
|--:|--:|--:|--:|
| 300,000 | 21 | 486 / 748 | 51 |
| 250,000 | 5 | 88 / 320 | 48 |
| 200,000 | 0 | 15.7 / 140 | 43 |
| 150,000 | 0 | 5.9 / 85 | 49 |
| 100,000 | 0 | 4.8 / 7.5 | 47 |
| 150,000 | 0 | 5.2 / 63 | 47 |

## Variants and faults

These compare `b013a8cc` with `7e9ce451`. They are short: 100,000 records, 3 s of warm-up and 6 s measured (2 and 5 at 1,000 a second, and 8 measured at 200,000). All were verified. An fsync took 0.17 to 0.26 ms.

**Only the runs at 1,000 a second met the limits on latency.** The host took much from every run that loaded all 32 cores, so those say little of what a variant costs. Time ran out before most third runs.
Each cell has p50 / p99; CPU; stolen.

| job | rate | first | second | third |
|---|--:|---|---|---|
| `7e9ce451` | 1,000 | 3.4 / 8.9; 2,406; 7 | 2.8 / 5.3; 2,345; 0 | 3.2 / 6.6; 2,348; 0 |
| `b013a8cc` | 1,000 | 2.7 / 5.7; 2,224; 2 | 2.2 / 3.6; 2,190; 0 | 2.2 / 3.7; 2,125; 0 |
| `--fsync-delay 1ms --network-delay 1ms` | 50,000 | 32.5 / 48; 228; 82 | 21.3 / 28; 260; 33 | 21.7 / 30; 263; 31 |
| the same, `7e9ce451` | 50,000 | 118 / 187; 239; 90 | | |
| `--hot-balance` | 85,000 | 26.4 / 42; 159; 57 | 19.3 / 35; 165; 36 | |
| `--secure` | 75,000 | 31.0 / 55; 184; 72 | 18.1 / 32; 202; 37 | |
| `taskset -c 0-7` | 25,000 | 23.8 / 68; 172; 1 | | |
| | 20,000 | | 17.1 / 51; 204; 0 | |
| `taskset -c 0-1` | 5,000 | 26.1 / 53; 286; 0 | | |
| | 3,000 | | 14.9 / 25; 457; 0 | |
| `--local 40 --clients 400` | 50,000 | 48 / 170; 398; 37 | 52 / 297; 375; 45 | |
| | 20,000 | 53 / 242; 827; 98 | 30 / 52; 944; 53 | 32 / 51; 988; 43 |
| the same, `7e9ce451` | 20,000 | | committed 161 a second, and 26,324 failed; stolen 99 | |

Eight cores and two missed with next to nothing stolen, at well under their goals of 50,000 and 10,000.

Offered 200,000 a second, `b013a8cc` committed 131,700 and 128,800, with medians of 2.3 and 2.5 s. Its largest node used 1.7 GB, and each run lost 54 s. In the first, 32,241 updates failed. None failed in its other runs.

Each fault came 2 s into 12 s at 70,000 a second (18 s for two kills):

| fault | stolen | p50 / p99 | write pause | bystanders' pause | p99 back in | attempts for a commit |
|---|--:|--:|--:|--:|--:|--:|
| `kill-hot-leader` | 70 | 16.2 / 84 | 102 | 122 | not in the run | 1.001 |
| | 25 | 10.4 / 67 | 90 | 101 | 0.3 s | 1.001 |
| | 22 | 10.0 / 71 | 95 | 105 | 0.4 s | 1.001 |
| `freeze-hot-leader` | 68 | 16.7 / 134 | 221 | 335 | not in the run | 1.003 |
| | 26 | 10.2 / 126 | 241 | 293 | 0.4 s | 1.003 |
| `kill-two-hot-leaders`, `--impatient` | 82 | 22.1 / 2,277 | 2,255 | 3,418 | not in the run | 1.149 |
| | 34 | 12.1 / 1,258 | 1,441 | 2,015 | 13.8 s | 1.097 |

Bystanders paused longer than the goal of 60 ms in every run. With two kills, a majority was current again 9.4 and 8.6 s after the first.

## Earlier commits

These are runs of the main job on three more VMs. They are probes of some seconds, unless marked *full*.

| VM | commit | rate | setting | p50 / p99 | CPU |
|--:|---|--:|---|---|--:|
| 1 | `f7323e55` | 120,000 | | 20 / 61, 26 / 54, 27 / 51 | 155 |
| | `f8ea8b28` | 120,000 | | 11.2 / 19.4, 12.2 / 33, 16.6 / 129, 12.7 / 25 | 141 |
| | | 160,000 | | 37 / 349, 41 / 362 | 118 |
| | | 160,000 | `--pin` | 48 / 127, 40 / 140 | 117 |
| | | 200,000 | | committed 139,000 and 157,000 | |
| | | 140,000 | full | updates failed in most seconds; stolen 23 | |
| 2 | `165c276f`, with switches for trials | 140,000 | | 26.7 / 79, with stolen CPU; 13.2 / 25.7 | 127, 122 |
| | | 120,000 | full | 11.1; each second's p99 was 15 to 18, but 262 to 1,245 in seconds 28 to 34; none stolen | 142 |
| | | 140,000 | 75 s, data in memory | 12.1 / 25.6 | 133 |
| 3 | `83efd054` | 120,000 | full | 13.0 / 1,755, 11.2 / 56, 11.8 / 40 | 142 |
| | | 150,000 | six shards | 17.7 / 52, 17.9 / 49, 20.4 / 62 | 120 |
| | | 150,000 | five shards | 31 / 284, 19 / 50, 27 / 167 | 105 |
| | | 150,000 | four shards | collapsed | |
| | | 150,000 | 18 Raft groups | 16.4 / 71, 16.5 / 52, 18.2 / 46 | 118 |
| | | 150,000 | `--hot-partition-rate=1000000` | 29 / 152, 19 / 134, 17 / 57 | 118 |

The second VM's other eight settings are in [fixed threads](../fixed-threads.md).

In the third VM's full runs, most seconds had a p99 of 14 to 18. The bad stretches of the first two came, at different times, when the device's time for a write rose from 0.2 ms to between 0.7 and 4.6, at an unchanged 560 MB/s. The last lost 14 s to the host.
