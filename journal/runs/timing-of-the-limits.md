# What keeping memory, the log and the disk within their limits costs

**The accounting adds no CPU that these runs could see. The p99 was higher with it in each of four pairs, so it may cost some of the tail.**

`356bdff6` brings the accounting, and `2b2ea536` is its parent. They ran alternately on a quiet 32-core AMD EPYC VM, with three nodes and the
generator together. Its fsync took 0.14 to 0.22 ms. Every run is listed, in order. Each committed all that was offered, and was verified.

```sh
kore bench orders --local 3 --rate 60000 --duration 30s
```

Times are in ms. CPU is that of all nodes for one update, in µs. *Stolen* is how many seconds the VM's cores waited for its host.

| run | commit | stolen | p50 | p99 | p99.9 | consumers' p99 | CPU | the largest node, MB |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | before | 2 | 5.3 | 8.8 | 73 | 22 | 303 | 3,156 |
| 2 | after | 1 | 5.5 | 19.2 | 31 | 30 | 285 | 3,165 |
| 3 | before | 5 | 5.7 | 22.5 | 36 | 32 | 287 | 3,200 |
| 4 | after | 13 | 6.5 | 25.9 | 44 | 34 | 276 | 3,156 |
| 5 | before | 38 | 7.4 | 14.9 | 27 | 27 | 263 | 3,159 |
| 6 | after | 65 | 9.5 | 27.3 | 40 | 37 | 241 | 3,173 |
| 7 | before | 3 | 5.7 | 25.6 | 71 | 35 | 282 | 3,155 |
| 8 | after | 1 | 5.2 | 136 | 492 | 137 | 290 | 3,331 |

The medians are 284 and 281 µs of CPU, and 18.7 and 26.6 ms at p99. The ranges overlap, and the p99 of both commits grew during the sitting.
Run 8 stalled for up to 0.8 s, and its cause was not found. Writers now [wait for checkpoints](../bugs/bug-2002-burst-overruns-the-log.md) when the log is nearly full, which is a suspect.
