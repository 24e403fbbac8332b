# Figures from before release 0.1.0

**These are the runs that the manual gave until release 0.2.0. All are from before [the fixes of 0.1.0](fixes-of-0.1.0.md#what-the-fixes-cost).**
[The manual](../../docs/performance.md) has the latest figures.

## Results

One sitting of `97288f8` on a 32-core AMD VM whose fsync takes 0.16 ms. Every trial was verified.

| | capacity | with a hot balance | most committed | median, idle | leader killed: writes pause | writer dies: consumers wait |
|---|--:|--:|--:|--:|--:|--:|
| Kore | 67,868/s | 67,868/s | not sought | 2.2 ms | 83 ms | 50 ms |
| PostgreSQL 15.18 | 14,600/s | 2,370/s | 14,574/s | 1.6 ms | 439 ms | 8.7 ms |
| etcd 3.7.4 | 6,730/s | 775/s | 8,006/s | 3.8 ms | 807 ms | 30 ms |
| Kafka 4.4 | none | | 244/s | 33 ms | 5,232 ms | 10,230 ms |
| Kafka without fsync | 771/s | | 1,973/s | 6.8 ms | 3,286 ms | 10,412 ms |

Kore's search was held to the capacity of its full job on that VM. Its lead of 4.6 times is
flattered, since the host kept the VM waiting during PostgreSQL's turn. On an Intel VM PostgreSQL
passed a short trial at 28,000 a second, and Kore's lead there is between 3 and 4 times.

![Latency against load](figures/latency.svg)

![Updates on time through a failover](figures/failover.svg)

## Kore alone

`kore bench orders --local 3` with the flags shown, at `93fe90e`, on a 32-core Intel VM whose fsync
takes 0.15 ms. Each figure is the median and range of three verified runs. Times are in ms.

| | p50 | p99 | passed |
|---|--:|--:|--:|
| `--rate 90000` | 6.5 (6.3–6.7) | 14.2 (14.1–15.2) | 3 of 3 |
| `--rate 105000` | 8.0 (7.6–13.5) | 27.0 (23.0–410.9) | 0 of 3 |
| `--rate 89250 --hot-balance` | 6.7 (6.5–6.8) | 13.4 (12.2–15.2) | 3 of 3 |
| `--rate 73500 --fsync-delay 2ms` | 10.9 (10.7–10.9) | 18.7 (14.8–18.7) | 3 of 3 |

We had wanted 150,000 a second. Runs of a few seconds reach 140,000, but in longer ones the disk
that all three nodes share [slows down](../disk-footprint.md), and a few bad seconds decide the run.

| | writes pause | other consumers pause | attempts for a commit | p99 is back in, s |
|---|--:|--:|--:|--:|
| `--rate 73500 --fault kill-hot-leader` | 72 (58–95) | 60 (58–111) | 1.001 (1.001–1.001) | 1.1 (0.1–1.4) |
| `--rate 73500 --fault freeze-hot-leader` | 221 (169–222) | 77 (49–89) | 1.008 (1.006–1.008) | 0.3 (0.2–0.3) |
| `--rate 73500 --fault isolate-hot-leader` | 184 (178–201) | 64 (54–74) | 1.006 (1.005–1.007) | 0.2 (0.2–0.4) |

- **A rolling restart** (`--rate 52500 --fault rolling-restart`) gave no caller an error. Its p99 was
  77 (44–115).
- **Offered too much** (`--rate 210000`), it committed 143,120 (122,200–171,782) a second, with
  at most 5,540 MB. The runs had 0, 39, 0 elections.
- **Nearly idle** (`--rate 1000`, on the AMD VM at `97288f8`), p50 was 2.5 (2.4–2.6) and p99 5.2 (5.0–5.5).
- **A key** costs 63 (61–65) bytes beyond itself and its value (`kore bench footprint --keys 10000000`).
- **An empty node** rejoined 15 million keys at 34,000 a second in 44 (44–51) s, in one pass, on the
  AMD VM. Meanwhile p99 was 23 (19–48), and over the whole run, with its kills, 79 (76–90).
- **Ten minutes** at 67,900 a second, the capacity of the AMD VM, had no election. Its p99 was 23.
- **Consumers** have their figures in [the journal](../fan-out.md).

### Since the work for a fleet

**One machine now does less than the figures above.** These are verified runs of 5 s after 5, with default
settings and 10,000 records preloaded, on a 32-core AMD VM with a busy host. "Now" is the code of `dae7bc4`
before its last rebase. Each cell is the p50 / p99 of three alternate runs, in ms.

| | `aa64b0d` | now |
|---|---|---|
| 80,000 a second | 13.1 / 35, 8.2 / 14, 9.3 / 17 | 28.5 / 95, 14.7 / 26, 10.6 / 19 |
| 95,000 | 16.0 / 84, 11.2 / 21, 10.5 / 17 | collapsed, 18.4 / 33, collapsed |
| 95,000, after a fix to admission (`696ebcd`), on another VM | | 23.7 / 46, 16.7 / 34, 15.8 / 28 |
| 12,000 on eight cores | 10.9 / 38, 6.8 / 15, 6.6 / 12 | 12.2 / 36, 13.4 / 57, 10.9 / 38 |
| 20,000 on eight cores | refused some, in one run on another VM | 16.2 / 40, 17.6 / 54, 13.4 / 25 |
| 68,000 with `--secure`, and metrics scraped | | 10.5 / 22, 10.6 / 35, 10.5 / 29 |

- **Overload** no longer collapses, but commits less than it did. Offered 160,000, three runs committed 79,000,
  89,000 and 125,000 a second, and `aa64b0d` between them 114,000, 115,000 and 139,000. Offered 220,000, they
  committed 45,000, 76,000 and 123,000, against 108,000, 100,000 and 131,000. The host was busiest in the first.
- **At 80,000 a second,** since a change to the estimate of round trips, the same VM gave 30.6 / 131, 11.0 / 23 and
  10.0 / 18, against 10.3 / 20, 9.5 / 19 and 8.3 / 16 for `aa64b0d`.
- **An idle node** uses 3.7 to 4.7% of a core.
- **With `--secure`,** 50,000 passed (7.0 / 14) and 60,000 did not (9.3 / 28), in one run each. An update cost
  287 µs at 68,000, where a plain one cost about 235 at 70,000 on another VM.
- **Round trips in series.** At 1,000 a second the median was 2.9, 13.0, 23.1 and 42.8 with 0, 2, 4 and 8 ms
  of `--network-delay`, a slope of 5.0. At 25,000 it was 6.2, 31.7 and 60.9 with 0, 2 and 4, a slope of 14,
  since a busy node also waits in proportion to the round trip.
- **With 1 ms added to each round trip and sync,** no rate from 10,000 to 45,000 passed. The median was 19 to
  20 and the p99 23 to 28.

[The journal](../one-machine.md) has the causes that were found.

### How cost grows

With partitions, at 40,000 a second on the AMD VM at `97288f8`. Three runs each, of 15 s after 8,
with no preload.

| partitions | p50 | p99 | the nodes' CPU for an update, µs |
|--:|--:|--:|--:|
| 16 | 5.5 (5.2–5.6) | 15.5 (11.6–16.3) | 267 (258–271) |
| 512 | 6.1 (6.0–6.2) | 13.3 (12.0–14.5) | 286 (281–287) |
| 4,096 | 8.3 (8.3–8.6) | 18.7 (15.9–20.8) | 338 (337–345) |

Leaders changed about 380 times in each run with 4,096. We take that for the cluster still evening
them out after its start, but did not show it.

With cores, which the three nodes share with their load. Each figure is one `--find-capacity` on an
AMD VM. The small VMs had busy hosts, so theirs are rough.

| cores | capacity | the nodes' CPU for an update, µs | searches in which no rate passed |
|--:|--:|--:|--:|
| 2 | 226, 315 | 4,030, 3,175 | 1 |
| 8 | 4,406, 5,972, 7,423 | 624, 542, 395 | 2 |
| 32 | 67,868 | | 0 |

Two of the eight-core VMs then ran for ten minutes at their capacity. Neither had an election. Both
missed the limit on latency, with p99s of 20.2 and 134.

## On separate machines

These are single runs on VMs whose packets pass through a tunnel, which uses one thread on each. That thread, and
CPU that the hosts took, set the limits here, so expect other figures on other machines.
[The journal](forty-machines.md) explains them, and [capacity.md](../../docs/capacity.md) says how to size a cluster.
No run had a wrong answer. Times are in ms, and the round trip is of bare TCP under the same load.

### Tollgate's job

Forty eight-core VMs had 2,500 clients, 300 groups and 60 million keys, with the load on 24 or 26 more. The hot merchant had 30% of the updates.
Nodes had default settings. The build was `d30471e` with the first half of `4c265a1`, except where another is named.
Between runs we moved a few nodes off the VMs that had lost the most CPU.

| offered | committed | failed | p50 | p99 | consumers' p99 | round trip, p50 | |
|--:|--:|--:|--:|--:|--:|--:|---|
| 250,000 | 248,998 | 0.04% | 148 | 878 | 10,969 | 13.4 | `d30471e`. Not verified: readers fell behind a retention of 256 MiB. |
| 250,000 | 248,944 | 0.03% | 154 | 1,862 | 26,755 | 14.3 | |
| 250,000 | 249,082 | 0.01% | 151 | 648 | 2,701 | | One node down. 45 s. |
| 250,000 | 226,417 | 9% | 178 | failed | 25,231 | 22.3 | The faults below, on a cluster that was already behind. 26 checks could not be made. |
| 187,500 | 187,285 | none | 105 | 389 | 680 | 10.4 | The faults below. |
| 125,000 | 124,650 | none | 174 | 471 | 512 | 7.3 | Half of everything, on twenty four-core VMs, at `39b2b1c`. |

**The goals of a p99 within 20 ms, a median within six round trips and no failed update at 250,000 were missed.** At that
rate an update cost the nodes 189 µs. Measured from outside, the median VM used 56% of its cores and the busiest 71%, with
the tunnel and the host's own work.

| fault | at 187,500: writes pause | attempts for a commit | caught up in, s | at 250,000: writes pause | attempts | caught up in, s |
|---|--:|--:|--:|--:|--:|--:|
| The hot leader loses power for 10 s. | 1,189 | 1.004 | 15.7 | 19,605 | 1.52 | 13.0 |
| A coordinator loses power, and returns empty. | 580 | 1.001 | over 41 | 479 | 1.03 | 43.5, for 3.5 GB |

The pause of 19.6 s came from a follower that could not catch up. That is fixed, and was measured again only on eight VMs, where it
fell from over 15 s to between 0.5 and 2.

### More nodes

With `--uniform`, 62 clients for each node and four groups, for 25 s after 12, on eight-core VMs, with either of those two builds:

| nodes | offered | committed | for each node | failed | p50 | p99 | round trip, p50 |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 5 | 60,000 | 59,879 | 11,976 | none | 64 | 112 | 6.5 |
| 10 | 120,000 | 119,336 | 11,934 | none | 130 | 223 | 7.5 |
| 10 | 140,000 | 139,345 | 13,934 | none | 117 | 225 | 12.7 |
| 20 | 220,000 | 218,572 | 10,929 | none | 152 | 363 | 11.8 |
| 20 | 240,000 | 225,755 | 11,288 | 4% | 212 | failed | 47 |
| 40 | 300,000 | 297,343 | 7,434 | 0.002% | 162 | 1,080 | 24 |
| 40 | 340,000 | 328,723 and 322,841 | 8,218 | 0.6% and 2% | 201 | 5,767 | 877 |
| 40 | 480,000 | about 280,000 | 7,000 | many | | | 938 |

![Throughput against nodes](figures/nodes.svg)

A node of forty commits 53 to 59% of what a node of ten does, where the goal was 70%. Five and ten nodes may go higher than we
offered. What stands between this and a million a second is packets: at 340,000 the busiest VMs' tunnels were full, while Kore used
under three cores of eight. By CPU alone a million would need about 170 cores, which these nodes have. That is extrapolated.

### A slow node, and an overloaded partition

One of ten VMs was made slow, at 30,000 updates a second, where p99 was usually 70 to 190. No update failed.

| fault | p99 in the first seconds |
|---|---|
| a disk that does 30 operations a second | 1,245, 508, 147 |
| 60 ms added to its packets | 410, 360, 127 |
| 5% of its packets lost | 156, 74 |

When the hot partition was offered twice what it could take, the other merchants lost 0.05% of their updates
([hot-home](../hot-home.md#overload)).

## How long healing takes

A node fetches snapshots of its table at `--catch-up-rate`, 256 MiB a second, if its disk keeps up. These
are single runs of three nodes that share a 32-core VM and one disk (sync 0.2 ms), under 50,000 updates a
second. They are from before [this release's fixes](fixes-of-0.1.0.md#what-the-fixes-cost).

| table | an empty node votes again after | writers' p99 meanwhile | commit |
|--:|--:|--:|---|
| 2.5 GB | 18.5 s | 193 ms, on a busy host | `1c20bd4` |
| 5 GB | 24.2 s | 43 ms | `a87b336` |
| 10 GB | 42.8 s | 27 ms | `a87b336` |
| 40 GB | about 3 minutes: **extrapolated** | | |

One pass is enough, if the node's disk and network are faster than the writes. Under 150 MB/s of events 5 GB took 20 s, with
the data in memory, as one disk could not take three nodes' share of that. A node that is killed
halfway keeps the partitions that it has. Old events are backfilled afterwards, at half the rate.

A node with 10 GB restarts in 5.5 to 6 s from a warm page cache, and no slower for having written it
all twice more (`a87b336`, the same VM). It reads its log and at most 2.5 times its table.

Over half an hour memory and disk level off. The peaks in latency came when the VM's host took away
its cores. [The journal](healing-at-size.md) has every run, the worse ones too.

![Memory, disk and latency through a soak of 30 minutes](figures/soak.svg)

## Backups

These are from one run on a 32-core machine that was busy with other work, at a load average of about 70. Three
nodes held one replica of each partition, and every file was in memory, on `tmpfs`. So they say nothing of disks
or networks.

| 10.4 GB of rows, with `--rate 0` | time | MB/s |
|---|--:|--:|
| full backup | 31.6 s | 330 |
| incremental backup, with nothing changed | 6.0 s | |
| verify | 7.9 s | 1,315 |
| restore of all three nodes | 13.8 s | 753 |
| their first start | 7.1 s | |

The cut paused writes for 15 ms there, and for 3 to 82 ms in twenty backups under faults.

**The main job's p99 during a backup has not been measured.** The aim is 20 ms at half of capacity. On that
machine the job's p99 was over a second with no backup at all, and worse with one. `cargo xtask backup-speed`
measures all of this on a quiet machine, with three replicas.

## What an update costs

| resource | cost, on all nodes together | notes |
|---|---|---|
| CPU | 150 to 220 µs | On busy nodes. At low load it is several times that, since each message pays for a wake-up. |
| Memory | three copies of each key and value, and 63 bytes with each copy | **Every table must fit in memory.** A request ID is kept for 60 s. |
| Disk space | three copies of the tables and of the retained events, and a log of up to 2 GiB on each node | Leave as much again as the tables take, for rewriting checkpoints. |
| Network | about 3.7 kB received, with ten readers of each event | Measured on a node that had no part in the hot partition, and multiplied out. |
| Client CPU | 65 to 100 µs | In the Rust load generator, which also consumes and verifies. |

## Choosing a size

1. **Memory** usually decides. Divide three copies of the tables by the number of nodes, and keep that under half of a node's
   memory. Forty nodes with 60 million keys of 667 bytes hold 3.3 GB each by that sum, and peaked at 4.8 to 6.0 GB.
2. **CPU.** Allow a core for each 2,500 updates a second, which is twice the measured cost. When a node fails, its four
   neighbours take its leaders, and at first two of them may take nearly all.
3. **Packets** decide on a wide cluster with many clients. On our VMs a node carried 13,900 updates a second in a
   cluster of ten, and 7,400 in one of forty. So prefer fewer, larger nodes, and share one client among a process's threads.
4. **Disk.** Multiply the bytes of events a second by the retention, and by three.
5. **The hottest partition** must fit one thread of one node, however many nodes there are. Ours took 56,000 batches a second with
   no failure through a failover, and 70,000 to 75,000 at its limit. Its two followers send every event to every reader, which for ten readers
   at that rate is 280 MB/s. One follower must be able to do that alone.

Stay under three quarters of the rate at which updates begin to fail. At that share, forty nodes lost no update to a power cut.
At the full rate they had no room to catch up.

## Latency

An update takes five round trips in series while nodes have capacity to spare, and six when they do not. The hot
merchant's take one more. Two syncs of the log are also in series. A busy node holds messages for up to one
round trip so that they share packets, and on our VMs the median was ten or eleven round trips at forty nodes.
Those counts are from before leaders [checked their time](../bugs/bug-496-commit-time-after-a-pause.md). That adds a round trip at the participants, and
one at home, so an update on an idle cluster now takes seven.
