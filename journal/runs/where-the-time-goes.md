# Where the time goes

**Result.** At full size the nodes compute on a fifth of their cores, and mostly wait for messages. A typical update takes 2.3 times what the loaded network allows, and the slowest nodes are those whose hosts take their cores.

## The question

At the job's full size (40 nodes, 250,000 updates a second, 2,500 clients, 300 consumer groups and 60 million keys), how far is each phase from what the
machines could do, and do they spend the difference computing, sending, on disk or waiting? One machine cannot say: the tables alone take 120 GB, and loopback has
no limit on packets.

## The run

`aee78dda`, a plain release build with default settings, ran on forty VMs of eight cores. Forty more of four cores made the load. Every packet between them passes through a tunnel that uses the VM's own cores.
Every two seconds, a script on each VM read the kernel's counts of CPU, packets and disk, each of Kore's threads' time running and waiting for a core, and the node's metrics.
The script is in the history, in the commit "tools: record where a machine's time goes". These are single runs, with no faults.

```sh
kore bench orders --servers kore-1:7420 --rate 250000 --groups 300 --preload 60000000 --keep-bytes 128MiB --generators 40 --first load-0:7400 --generator 0
```

| phase | took | the limit, and how it was counted | half had finished | 90% | the last |
|---|---|---|--:|--:|--:|
| Founding, until healthy | 2.0 s | under 0.1 s: a few elections of two round trips | not sampled | | |
| Preload, 40 GB | 29 s | 11 s: each node takes in 3 GB, and [a link carries 280 MB/s](forty-machines.md) | 25 s | 27 s | 29 s |
| The last checks, after the load | 2.6 s | 1 s: a last state is read back a second later | 0.6 s | 2.6 s | 2.6 s |

| load | committed | failed | typical update | slowest 1% | bare round trip | the limit: six round trips and two syncs |
|---|--:|--:|--:|--:|--:|--:|
| **The job, for 60 s** | 248,730/s | 25,355 | 140 ms | 1,521 ms | 10 ms (8.7 to 25) | 61 ms, or 13 ms on the idle network |
| A tenth of it, for 15 s | 24,943/s | none | 35 ms | 266 ms | 2.1 ms | 13 ms |
| 450,000/s with `--uniform` and four groups, for 20 s | 217,353/s | 44% | 5,202 ms | failed | 15 to 29 ms | |

No answer was wrong. The first run's verdict is `incomplete`, because 359 of its checks got no answer in time. The other two were verified.

The limit of the rate is the tunnel's, about 110,000 packets a second for a VM. An update took 10.5 packets at the nodes, which allows 420,000 a second. Two calls need four, and peers and readers about two more, which would allow 730,000.

### What the nodes did

Cells are the mean of forty nodes. The first six rows are cores, of eight.

| | preload, first 24 s | the job | a tenth | 450,000 |
|---|--:|--:|--:|--:|
| computing: Kore in user space | 0.51 | 0.84 | 0.35 | 0.97 |
| Kore in the kernel: sockets, files and page faults | 0.89 | 0.63 | 0.52 | 0.69 |
| sending: all that is not Kore, which is mostly the tunnel | 1.20 | 1.67 | 1.31 | 1.59 |
| idle, with a write to disk outstanding | 0.23 | 0.13 | 0.18 | 0.13 |
| taken by the host | 0.75 | 0.85 | 1.13 | 1.14 |
| idle, waiting for messages | 4.38 | 3.84 | 4.44 | 3.43 |
| shards that were running, and that waited for a core | 0.70, 0.18 | 1.13, 0.61 | 0.51, 0.13 | 1.32, 0.78 |
| the disk was busy | 40% | 32% | 41% | 33% |
| one sync of the log, ms | 0.48 | 0.45 | 0.51 | 0.66 |
| packets a second: the mean node, and the busiest | 14,000, 17,000 | 65,000, 78,000 | 27,000, 32,000 | 80,000, 112,000 |
| MB/s sent: the mean node, and the busiest | 90, 107 | 42, 156 | 6, 24 | 34, 61 |
| a get and a batch inside their node, ms | | 29, 114 | 8, 35 | 160, 446 |

### Why the last were last

**They were slower machines, and did not have more work.** Across the nodes, the time of a batch follows the cores that the host took (a correlation of 0.74), and not packets (−0.10), events (−0.21) or leaders (−0.01).
The two slowest nodes lost 3.1 and 3.4 cores, and took 191 and 176 ms for a batch, where the median node took 106. The hot partition's three replicas took 89 to 94 ms, and only 23 of the failed updates were the hot merchant's.
In the nine seconds around most failures, one VM lost 4.4 cores, the slowest node took 599 ms for a batch, and the median node refused 580 calls a second as busy.

### What follows

- **The nodes mostly wait, so coordination must change before computing does.** Kore computes on a fifth of their cores. At a tenth of the load a batch still takes 17 round trips' time, and needs three.
- **One slow machine refuses work on all of them,** since each batch touches three groups on up to nine nodes.
- **Shards wait for a core for a third of the time that they could run, while half of the cores are idle.** The cause was not found. Pinned shards that share a core with the tunnel would explain it.
- **Overload halves the commits.** Offered 1.8 times the job, the cluster committed less than it does of the job, with 1.5 attempts for each commit and 102 elections.
