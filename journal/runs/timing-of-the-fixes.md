# What the fixes since `5e9d2a8b` cost

**These runs cannot tell the two commits' latency or throughput apart. At 60,000 updates a second, their medians of CPU were within about 1%.**

`5e9d2a8b` (before) and `9b819568` (after) ran alternately on a 32-core AMD EPYC VM that ran nothing else, with three nodes and the generator together.
Its fsync took 0.18 to 0.24 ms. Every run is listed, and each was verified. The runs measured 30 s, where the job's default is 60.

```sh
kore bench orders --local 3 --rate 60000 --duration 30s
kore bench orders --local 3 --rate 120000 --duration 30s
```

Times are in ms. CPU is that of all nodes for one update, in µs. *Stolen* is how many seconds the VM's cores waited for its host, over both rates.

| run | commit | stolen | offered | committed | failed | p50 | p99 | consumers' p99 | CPU | the largest node, MB |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | before | 129 | 60,000 | 60,032 | 0 | 10.9 | 67.7 | 76 | 230 | 3,257 |
| 2 | after | 68 | 60,000 | 59,993 | 0 | 7.2 | 26.6 | 36 | 269 | 3,171 |
| 3 | before | 28 | 60,000 | 59,987 | 0 | 7.0 | 23.7 | 33 | 267 | 3,227 |
| 4 | after | 25 | 60,000 | 59,906 | 0 | 6.7 | 70.3 | 61 | 276 | 3,316 |
| 5 | before | 19 | 60,000 | 60,005 | 0 | 6.6 | 28.2 | 37 | 268 | 3,170 |
| 6 | after | 21 | 60,000 | 60,029 | 0 | 7.1 | 36.0 | 44 | 270 | 3,159 |
| 1 | before | 129 | 120,000 | 118,909 | 0 | 37 | 249 | 257 | 143 | 4,116 |
| 2 | after | 68 | 120,000 | 88,948 | 917,757 | 173 | failed | 1,793 | 169 | 4,169 |
| 3 | before | 28 | 120,000 | 100,045 | 572,214 | 66 | failed | 1,724 | 153 | 4,135 |
| 4 | after | 25 | 120,000 | 110,697 | 272,771 | 36 | failed | 819 | 150 | 4,016 |
| 5 | before | 19 | 120,000 | 111,655 | 245,057 | 60 | failed | 1,038 | 145 | 4,217 |
| 6 | after | 21 | 120,000 | 114,981 | 130,115 | 56 | failed | 884 | 144 | 4,132 |

At 60,000, the median p99 was 28 ms before and 36 after. In overload, the median rate was 111,700 before and 110,700 after. Both pairs of ranges overlap.

`d2689e47`, which has the later fixes, was timed against `5e9d2a8b` in the same way on the same kind of VM, at 60,000 only. None of its updates failed.

| run | commit | stolen | committed | p50 | p99 | consumers' p99 | CPU | the largest node, MB |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `5e9d2a8b` | 11 | 60,014 | 6.3 | 15.5 | 26 | 277 | 3,198 |
| 2 | `d2689e47` | 3 | 59,993 | 5.4 | 15.8 | 26 | 294 | 3,173 |
| 3 | `5e9d2a8b` | 29 | 59,962 | 7.3 | 20.7 | 31 | 260 | 3,211 |
| 4 | `d2689e47` | 71 | 59,950 | 9.6 | 36.3 | 45 | 240 | 3,170 |
| 5 | `5e9d2a8b` | 1 | 59,988 | 5.3 | 17.7 | 28 | 292 | 3,178 |
| 6 | `d2689e47` | 1 | 60,036 | 6.4 | 19.7 | 30 | 276 | 3,203 |

The medians were 277 and 276 µs of CPU, and a p99 of 17.7 and 19.7 ms. The ranges overlap. The slowest update took up to 42 ms before, and over 120 ms in two runs after, for a reason that was not sought.

Each commit kept the p99 within 20 ms in two of these three runs, and in none of the first. So this machine's capacity is about 60,000 or less, and was not searched for.
Release 0.1.0 had a capacity of 90,000 on an Intel VM. It did not run on this one, so the two figures cannot be compared.

## Release 0.1.0

These were single runs on that 32-core Intel VM.

| `--rate`, and other flags | committed | p50 | p99 | the nodes' CPU for an update, µs |
|---|--:|--:|--:|--:|
| 1,000 * | all | 0.9 | 1.8 | 1,125 |
| 60,000 | all | 7.7 | 12.5 | 225 |
| **90,000** | all | 8.2 | 15.2 | 145 |
| 100,000 | all | 11.0 | 21.4 | 153 |
| 250,000 * | 162,700 | 416 | failed | 113 |
| 40,000 `--network-delay 1ms --fsync-delay 1ms` * | all | 25.5 | 34.0 | 246 |
| 80,000 `--fault kill-hot-leader` * | all | 8.4 | 62 | 135 |

\* Measured for 8 to 20 s, before keys began to expire. In the last run, writes paused for 74 ms, and consumers of other partitions for 42 ms.
