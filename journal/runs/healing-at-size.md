# Healing at full size

**Result.** An empty node took in 10 GB under load in one pass, in about 43 s. Under 150 MB/s of writes,
catching up was shown only with the data in memory.

## The problem

Catching up, checkpoints and trimming had only been run small. These are the first runs with
gigabytes. Each is a single run of three nodes and the generator on a 32-core VM, with a sync of
0.16 to 0.26 ms, and each commit had a VM of its own. The commands are in
[benchmark.md](../../crates/tools/bench/README.md#running-for-long-and-healing).

The three nodes share one disk. It takes over 1.3 GB/s for a quarter of a minute, and then about
500 MB/s. The job writes about 250 MB/s at 50,000 a second and a rejoin as much again, so a rejoin
runs at the edge of that disk. Runs *in memory* have their data on tmpfs, which takes the disk away.

## An empty node rejoins

The 99th percentile is of the time from the node's start until it has caught up.

| commit | updates a second | table | caught up in, s | p99, ms | |
|---|--:|--:|--:|--:|---|
| `81b7722` | 25,000 | 10 GB | 57.2 | 32 | |
| `e4e5bec` | 50,000 | 10 GB | 48.1 | 84 | the disk was saturated towards the end |
| `1c20bd4` | 50,000 | 10 GB | not in a run of 75 s | | a busy host: p99 was 56 to 86 before the fault |
| `1c20bd4` | 50,000 | 5 GB | not in a run of 45 s | | the same VM |
| `1c20bd4` | 50,000 | 2.5 GB | 18.5 | 193 | the same VM: p99 was 63 to 78 before the fault |
| `a87b336` | 50,000 | 5 GB | 24.2 | 43 | |
| `a87b336` | 50,000 | 10 GB | 42.8 | 27 | |
| `a87b336` | 50,000 | 10 GB | 40.9 | 17 | in memory |

All were verified. Those that caught up did so in one pass, and then had another node killed. On
the development VM (sync 0.14 ms), `81b7722` took 11.8 s for 2.5 GB at 25,000, with a p99 of 37.
Capacity was not searched for on these VMs, so 50,000 is only our estimate of half of it.

Each kill pauses the dead node's partitions for about 0.7 s, and for more on a busy host. That puts
a whole run's p99 at 300 to 570 ms. We think that the kernel frees a process's gigabytes before it
closes its connections, but did not confirm it.

## Under 150 MB/s

15,000 events of 10 KB a second, and a 5 GB table. Every byte goes to a log and to a segment on each
of three nodes: 900 MB/s, which that disk cannot keep up. **On the disk the run was swamped, at
`81b7722`, `e4e5bec` and `1c20bd4` alike**, and the node had not caught up when it ended, after 50 to
60 s. It has not been run with a disk for each node. In memory:

| commit | also killed halfway | caught up in, s | p99, ms | |
|---|---|--:|--:|---|
| `e4e5bec` | | 20.3 | 3,060 | the generator had too few threads for such events |
| `1c20bd4` | | 20.4 | 16 | with `--threads 4`, as below |
| `a87b336` | the receiver | 22.8 | 10 | it fetched only the half that it lacked |
| `a87b336` | a sender | 25.1 | infinite | 17 partitions began again |

With a sender dead, the partitions that the newcomer lacks have one replica of three. They paused
for 5.3 s, until it had restarted, and 14,350 updates timed out. All four runs were verified.

Later, `b84d7a0` ran on the development VM's one disk, which is faster. 2.5 GB at 50,000 updates a
second took 11.2 s, in one pass, with a p99 of 12.5 ms meanwhile. Under 150 MB/s it had half of its keys
after about 12 s, but **had not caught up when any of four runs ended**. Three left it some 35 s, as
wiping the node took 16. One left it 105 s, on a machine busy with other tests, and the whole cluster
then fell behind. All four were verified. Three VMs with a disk each did no better, as their network
could not carry that load even with no fault.

A fifth run, of `0fd2da4` on a quiet machine, did not catch up either. Then a run with **no fault at
all** fell behind after 30 s too, and 143,000 updates failed. So that disk cannot bear this load, and
these runs cannot say whether catching up would starve on one that just can. In memory, `0fd2da4`
caught up in 20.4 s, in 23.0 with the receiver killed, and in 24.4 with a sender killed, when writes
paused for 5.6 s and 3,635 timed out. All were verified.

## What was changed

No change was timed alone.

- **A window at the device** (`01c9652`). Events and checkpoints went down one piece at a time, each
  waited for, so a sweep of 512 partitions was 512 trips. Now 256 KiB of pieces are there together.
- **When to widen it.** First it widened in any long spell of writing. A rejoin is one, and on a
  saturated disk the log then waited behind megabytes: we take that for the 84 ms above. Since
  `1c20bd4` it widens only while events pile up, as they alone cannot wait.
- **Fewer segments** (`01c9652`). With 12 s of retention each partition began a file every 1.5 s,
  and closing and deleting them took 7 µs an update. A segment may now span 15 s at least.
- **No lead for a shard that is loading** (`d30dba6`), so that its page faults delay no writer.
- **One reading of the log at a start** (`e805a64`), not one for each worker. Restarts got no faster.

In a profile at 55,000 a second (`b582d09`), the checkpoint threads took 6 µs an update, and making
slices under 1. So checkpoints were left as they are.

## Restart, and memory

One node with 15 million records, 10 GB, killed and timed to its first answer. Then every record was
written again, twice. The page cache was warm; a cold start was not measured.

| commit | restarts, s | on disk, GiB | bytes a key beyond key and value |
|---|---|---|--:|
| `81b7722` | 5.6, 5.2, 5.5 | 12.4, 21.8, 17.0 | 81 |
| `a87b336` | 5.5, 6.0, 5.7 | 12.4, 20.4, 20.6 | 58 |

## The soak

5,000 updates a second on an 8-core VM, with a sync of 0.1 ms, 60 s of retention and 512 MiB of log.

The first (`81b7722`, 25 minutes, two million lasting records) had flat memory, and a saw's tooth of
disk: from 2,000 MiB to 3,300 in 20 minutes, and then down. Partitions grow alike, so all their files
came to twice their state together. Each file now draws its own factor, from 1.5 to 2.5.

The second is [drawn here](figures/soak.svg). It was `8169011` with the changes from `01c9652` to
`e4e5bec`, and had 200,000 lasting records, so that 30 minutes would hold several rewritings. It
verified 9.1 million updates. After the first five minutes a node's memory stayed within 458 to
498 MiB, and its disk within 824 to 979 as the wave died away. The median of the 5 s samples of p99,
for each five minutes, was 26, 12, 15, 12, 13 and 12 ms.

The peaks, up to 400 ms, are the host's: p99 followed the CPU stolen from the VM with a correlation
of 0.92. It was 12 ms in the 303 samples with under 5% stolen, and 215 in the 28 with over 20%.
They put the whole run's p99 at 143 ms.
