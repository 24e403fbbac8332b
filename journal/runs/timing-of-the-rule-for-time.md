# The timing of the rule for time, and of exports

**The one rule for time takes an update from seven round trips to five. Exports that run back to back leave the main job within its p99 of 20 ms at half of capacity.**

Each section was measured on a quiet 32-core VM of its own (AMD EPYC, 128 GiB, fsync 0.14 to 0.26 ms), with three nodes and the generator together. The two commits ran alternately, and every run is listed, in order.
All were verified. Times are in ms, and CPU is that of all nodes for one update, in µs. The build was `cargo build --release -p kore-cli`.

Nothing else ran in the VM, but its host had other tenants. *Stolen* is how many seconds the VM's cores, all together, waited for the host.

## The rule by itself

`1498c0e4` is the parent of `9f08a1fc`, which brings the rule. A run was these commands, each with `--local 3 --json`, and took about 100 s.

```sh
kore bench orders --rate 200 --preload 10000 --warm-up 2s --duration 5s   # and with --network-delay 2ms, and 4ms
kore bench orders --rate 60000 --preload 200000 --warm-up 5s --duration 20s
kore bench transfers --duration 5s                                        # 16 accounts; and with --accounts 100000
```

The host took much CPU from the last three runs. So under load the rule has only one undisturbed run.

At 200 updates a second, the growth of the median for each 1 ms of delay counts the round trips in series. The goal was at most 5.2.

| run | commit | stolen | p50 / p99, no delay | 2 ms | 4 ms | growth |
|--:|---|--:|--:|--:|--:|--:|
| 1 | before | 21 | 3.26 / 6.2 | 17.89 / 20.7 | 32.38 / 37.2 | 7.28 |
| 2 | after | 2 | 2.79 / 5.2 | 13.01 / 15.3 | 23.22 / 25.9 | **5.11** |
| 3 | before | 7 | 2.94 / 6.6 | 17.52 / 20.3 | 31.44 / 35.7 | 7.13 |
| 4 | after | 163 | 2.65 / 4.9 | 12.70 / 14.7 | 23.07 / 25.9 | **5.11** |
| 5 | before | 362 | 3.16 / 40.4 | 29.49 / 74.1 | 41.02 / 78.9 | 9.47 |
| 6 | after | 381 | 3.83 / 78.8 | 13.67 / 104.4 | 24.94 / 56.0 | **5.28** |

At 60,000 a second:

| run | commit | stolen | committed a second | p50 | p99 | consumers' p99 | CPU |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1 | before | 21 | all | 15.2 | 41.5 | 48.0 | 329 |
| 2 | after | 2 | all | 9.2 | 16.7 | 27.2 | 321 |
| 3 | before | 7 | all | 12.2 | 27.9 | 34.3 | 325 |
| 4 | after | 163 | 55,600 | 21.4 | 82,876 failed | 2,877 | 311 |
| 5 | before | 362 | 56,400 | 265 | 34,548 failed | 995 | 263 |
| 6 | after | 381 | 56,100 | 737 | 43,858 failed | 1,976 | 276 |

Transfers, of which none failed:

| run | commit | stolen | 16 accounts, a second | p50 / p99 | CPU | 100,000 accounts, a second | p50 / p99 | CPU |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | before | 21 | 1,794 | 118 / 406 | 1,925 | 44,200 | 5.6 / 9.4 | 309 |
| 2 | after | 2 | 3,022 | 55 / 319 | 1,184 | 58,811 | 4.2 / 7.7 | 265 |
| 3 | before | 7 | 1,724 | 94 / 515 | 2,148 | 43,300 | 5.6 / 11.1 | 306 |
| 4 | after | 163 | 1,415 | 113 / 711 | 2,630 | 21,769 | 6.2 / 51.6 | 389 |
| 5 | before | 362 | 812 | 248 / 896 | 5,120 | 17,783 | 8.9 / 53.6 | 432 |
| 6 | after | 381 | 855 | 265 / 897 | 5,097 | 19,284 | 6.9 / 57.0 | 544 |

## The whole job, and exports beside it

This compares `7e9ce451` with `4cf45e32`, at the default lengths and preload. No update failed.

```sh
kore bench orders --local 3 --json --rate 35000   # 4cf45e32 also had --export-every 10s
kore bench orders --local 3 --json --rate 70000
```

| rate | commit | stolen | p50 | p99 | consumers' p99 | CPU | largest node, MB | longest export |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 35,000 | `7e9ce451` | 2 | 9.0 | 13.0 | 18.9 | 468 | 3,399 | |
| | `4cf45e32`, exporting | 6 | 8.2 | 13.6 | 19.5 | 520 | 4,395 | 26.9 s |
| | `7e9ce451` | 3 | 9.2 | 13.1 | 19.1 | 487 | 3,363 | |
| | `4cf45e32`, exporting | 15 | 8.8 | 19.0 | 23.7 | 538 | 4,392 | 28.2 s |
| | `7e9ce451` | 7 | 9.3 | 13.5 | 19.2 | 497 | 3,374 | |
| | `4cf45e32`, exporting | 2 | 7.7 | 12.2 | 18.0 | 496 | 4,347 | 26.7 s |
| 70,000 | `7e9ce451` | 3 | 12.6 | 21.4 | 30.3 | 290 | 3,753 | |
| | `4cf45e32` | 5 | 10.4 | 19.3 | 28.9 | 290 | 3,503 | |
| | `7e9ce451` | 4 | 15.0 | 132.4 | 137.1 | 284 | 4,027 | |
| | `4cf45e32` | 3 | 10.0 | 16.8 | 27.1 | 288 | 3,523 | |
| | `7e9ce451` | 5 | 13.2 | 23.2 | 31.9 | 290 | 3,744 | |
| | `4cf45e32` | 36 | 11.8 | 32.5 | 40.1 | 291 | 3,566 | |

Each run with exports completed three, and none failed. The last had 3.34 million rows. They took longer than their period, so they ran back to back, and the largest node used about 1 GB more than the older commit's did without them.

At 70,000 a second `4cf45e32` passed two runs of three, and `7e9ce451` none. An update costs the same CPU in both.

## Capacity

**Both `7e9ce451` and `9c199f48` passed 70,000 a second, and no higher rate was tried. So this is a lower bound, and shows no gain in capacity.**

Each commit had three runs of `kore bench orders --local 3 --json --rate RATE`, at the default lengths and preload. The rate began at 70,000, rose by 10,000 after a pass, and fell by as much after a miss. No update failed.

| rate | commit | stolen | p50 | p99 | consumers' p99 | CPU | passed |
|--:|---|--:|--:|--:|--:|--:|---|
| 70,000 | `7e9ce451` | 49 | 18.0 | 428.0 | 430.6 | 285 | no |
| 70,000 | `9c199f48` | 99 | 17.5 | 44.2 | 51.8 | 282 | no |
| 60,000 | `7e9ce451` | 2 | 10.3 | 15.7 | 24.3 | 316 | yes |
| 60,000 | `9c199f48` | 2 | 8.3 | 14.4 | 23.2 | 309 | yes |
| 70,000 | `7e9ce451` | 1 | 10.8 | 17.8 | 27.2 | 274 | yes |
| 70,000 | `9c199f48` | 1 | 9.6 | 17.0 | 25.8 | 285 | yes |

A bare prototype of the protocol, which is not in this repository, ran after each run of `9c199f48`, with 30 s measured. It passed none of the three rates, though the host took little. The cause was not looked for.

| rate | stolen | p50 | p99 | consumers' p99 | CPU |
|--:|--:|--:|--:|--:|--:|
| 400,000 | 4 | 39.7 | 102.9 | 81.4 | 43 |
| 300,000 | 0 | 14.3 | 466.4 | 430.9 | 45 |
| 200,000 | 1 | 7.5 | 69.2 | 57.1 | 41 |
