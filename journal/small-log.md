# A small log

**The log cycles through a quarter of `--log-size`, and no less than 512 MiB. It grows to its limit only for entries that a replica lacks, or that a backup has yet to store.**

## The problem

At 90,000 updates a second the main job's p99 was 9 to 10 ms on a tmpfs, and 69 to 369 ms on a VM's disk. With `--log-size 512MiB`, the quietest of three runs had 13.5 ms.
A probe with no Kore overwrote three rings at 280 MB/s: its p99 was 10 to 25 ms on rings of 2 GiB with 200 MB/s of new data, and 1 ms on rings of 512 MiB with 80 MB/s.
But a smaller limit sends a node to snapshots after a few seconds away, and holds writers up whenever a checkpoint is late.

## The rule

One size had three jobs. They are now apart.

| what | goes by |
|---|---|
| when a checkpoint is due, and when a quiet group's records are written again | the usual size |
| when entries go that every replica and backup has | the usual size |
| when other entries go, and when writers wait | the limit, as before |

- **Followers keep what an absent replica lacks,** because one of them may lead by the time that it returns. A heartbeat's `index`, which Raft leaves unused, carries the index that all logs have reached. No layout changes.
- **A backup or a standby reads entries from memory,** but a restart rebuilds those from the log. So the log keeps them from the oldest restore point that is still needed.
- **A group's usual size is at least four times its state,** and [later](bytes-on-disk.md) only its rows. A checkpoint then comes after one to two states' worth of log. From a quarter of the limit on, a group is checkpointed exactly as before.
- **Shrinking gives way to preallocation.** One thread does both, and frees a file by the megabyte, so a gigabyte would leave the log without spares for seconds. This is argued, not timed.

## Choosing the size

These are full runs at 90,000 a second, on 32 cores of a shared host, in this order. One build took the usual size from the environment, and 2,048 MiB is the old behaviour.
The log's size is one node's, during the measured minute. All were verified.

| usual size, MiB | stolen CPU, s | p50, p99, ms | nodes' CPU, µs | device bytes for an update | log, MiB |
|--:|--:|--:|--:|--:|--:|
| 512 | 632 | 36.7, 320 | 164 | 5,184 | 771 to 776 |
| 256 | 574 | 27.5, 326 | 169 | 5,551 | 610 to 743 |
| 2,048 | 386 | 29.0, 119 | 166 | 4,907 | 1,683 to 1,713 |
| 128 | 460 | 29.7, 681; one update failed | 169 | 5,779 | 643 to 1,012 |
| 512 | 32 | 9.3, 20.9 | 173 | 5,224 | 673 |
| 256 | 1 | 9.0, 55.8 | 171 | 5,623 | 481 to 579 |
| 128 | 3 | 11.8, 100 | 172 | 6,065 | 450 to 744 |

The first four runs say nothing about latency, but their bytes count. **The guess that smaller is better was wrong.** Each halving adds about 400 bytes an update, since more short-lived rows
reach a checkpoint. The log hardly shrinks below 512 MiB either: the hot group's state holds it, and each stall of the disk makes it allocate segments.

## Against the old release

`kore bench orders --local 3 --rate 90000`, in turn, on another such VM. All six runs were verified, and no update failed. The new build, `0d28d474`, also has the other changes of 0.3.0 up to then.

| build | stolen CPU, s | p50, p99, ms | nodes' CPU, µs | device GB, with the preload | device bytes for an update |
|---|--:|--:|--:|--:|--:|
| `aee78dda` | 29 | 11.7, 531 | 173 | 52.7 | |
| new | 7 | 8.9, **15.1** | 173 | 53.6 | 5,232 |
| `aee78dda` | 179 | 12.9, 356 | 169 | 51.7 | |
| new | 8 | 9.0, **12.9** | 173 | 53.5 | 5,231 |
| `aee78dda` | 7 | 10.9, 811 | 163 | 53.3 | |
| new | 119 | 9.9, 91.7 | 170 | 53.6 | 5,214 |

So the new build passed twice and the old one never. With the run above that had 20.9 ms, 90,000 is at the edge, and capacity was not searched for.
The gain by itself, with one build on a quiet host, was not measured. Nor was another kind of disk: the gain may come from this host's cache.

**A node that is away.** At 45,000 updates a second, one node was stopped for ten seconds at the end of the warm-up. It fetched no byte of a snapshot, and the run was verified, with a p99 of 16 ms.
The logs' files stayed at 673 MiB, which was enough, so only the simulator has shown a log that grows for a follower and shrinks again.
An earlier try stopped a process that was no node. That run had a p50 of 4.3 ms, a p99 of 6.8 ms and 5,414 device bytes for an update, with 5 s stolen.

## What it costs

- The device writes about 6% more for an update: 5,200 bytes, up from 4,900.
- A node whose peer goes away must allocate segments while it is busiest. It used to own them already.
- A damaged checkpoint of a busy node is less often within the log's reach, so it comes from a peer more often.

## A second reading

Three real nodes on a tmpfs took 40 MiB of events a second, in two runs of over two minutes. Both were verified.

- The log stayed at 578 MiB. It grew to 1,156 MiB while a node was dead for 24 s, and was back at about 700 MiB six seconds after that node's return.
- That node needed no snapshot, though the leader of half the groups was frozen as it returned.
- In each run all nodes were killed while a log's segments were half deleted. Nothing was lost, and the logs went on shrinking.
- 440 fresh seeds passed. In 41 of 100 drawn shapes the usual size was below the limit. No simulated run interrupts a deletion for a spare, because that takes a second thread.

**A restart drops what the log kept,** as it did before: replay forgets the entries up to each truncation point. So after each kill of all nodes, the node that was still behind got snapshots.
By the code, a backup that is behind outlasts one restart of a replica, and may not outlast a second.

As before, a restart forgets the entries that a checkpoint covers. So a node that has restarted keeps only later ones for others.
