# What the VM's disk bears

**This disk stalls every 35 s, if more than about 8 GB of distinct bytes were written since its last stall. So the main job cannot reach 160,000 updates a second on it, with three replicas on the one disk.**

Three nodes and the load shared a Zen 3 VM of 32 cores. Builds are plain ones, with [smaller checkpoints](../bytes-on-disk.md). Every run was verified.

## The cycle

A *canary* overwrote and synced 4 KiB every 3 ms beside each run, and noted its worst time.

- **A writer of new data, offered 1,000 MiB/s,** got that for 8 s. It then got about 400 MB/s until second 34, and then 1,400 or more.
- **Five runs of the job, one after another,** slowed the canary at about seconds 24, 58, 93, 131, 165, 200, 237, 272, 303, 339, 370, 408, 446, 480 and 517.
  The stalls kept that beat from one run into the next, and in a run with no preload. So nothing in Kore starts them.
- **A probe with no Kore** overwrote three rings of 600 MiB at 440 MiB/s, and wrote 260 MiB/s of new data, as Kore would at 160,000 a second. Its flushes had a p99 of 57 ms over 130 s.

That fits a host which caches our writes, slows a writer at 8 GB of dirty pages, and writes all back every 35 s. We cannot see the host.

| offered | variant | p50 / p99, ms | usual p99 of a second | device bytes for an update | stolen CPU, s |
|--:|---|--:|--:|--:|--:|
| 130,000 | | 10.0 / 61 | 14 | 4,646 | 1 |
| 130,000 | writes padded to 4 KiB | 10.1 / 256 | 13 | 4,729 | 1 |
| 130,000 | no preload, so not the job | 10.0 / 129 | 14 | 4,654 | 1 |
| 100,000 | writes padded to 4 KiB | 7.6 / 11.7 | 10 | 4,838 | 1 |
| 100,000 | | 8.0 / 12.1 | 11 | 4,651 | 1 |

At 130,000 each stall lasted five to seven seconds.

**Two guesses were wrong.** The device has sectors of 512 bytes in blocks of 4 KiB, but writing whole blocks changed nothing. And the preload is not the cause.
It can add to one stall, though: its 4 GB of checkpoints count towards the first cycle. That would explain the slow first seconds of [earlier runs](first-timing-of-the-lean-path.md), whose cycles may have begun with the preload.

## Capacity

**105,000 a second pass, and 110,000 are at the edge.** These ran on another such VM, an hour later.

| offered | p50 / p99, ms | device bytes for an update | stolen CPU, s |
|--:|--:|--:|--:|
| 115,000 | 10.3 / 114 | 4,682 | 27 |
| 105,000 | 8.6 / 13.5 | 4,705 | 5 |
| 110,000 | 9.2 / 16.4 | 4,696 | 8 |
| 110,000 | 8.7 / 23.0 | 4,790 | 2 |

Just before them the probe ran for 78 s with Kore's mix, beside a compiler that wrote to memory. An update waits for three flushes, so a p99 over 5 ms leaves no room.

| like Kore at | log, MiB/s | each ring, MiB | new data, MiB/s | p99 of a flush, ms |
|--:|--:|--:|--:|--:|
| 110,000 | 300 | 580 | 174 | 47, mostly from its first 16 s, while the build began |
| 125,000 | 341 | 580 | 198 | 4.5 |

So the disk's edge is at about 125,000, and Kore stays 12 to 16% below it.

On a third VM, whose host was busy, the probe had a p99 of 243 ms with Kore's mix for 160,000. With the last row of the next table it had 52 ms.

**Ten minutes at 88,000 a second missed there, and prove little:** the host stole 1,566 s of CPU. The p99 was 4.9 s, and 226,501 updates failed. The run was verified, and wrote 4,929 bytes for an update.

**A node that is away.** At 55,000 a second, one node was frozen for ten seconds. It fetched no byte of a snapshot, and the run's p99 was 11.6 ms.

## What the limit allows

These are sums. 8.2 GB in 35 s leave each node 2,730 MB, for its log's ring and for all else that it writes.

| design | ring, MB | events and checkpoints, bytes on a replica | updates a second |
|---|--:|--:|--:|
| today | 600 | 341 + 212 | 110,000 |
| two spare segments of log in place of four | 535 | 341 + 212 | 113,000 |
| deltas across record batches, which [weakens a promise](../bytes-on-disk.md#events) | 600 | 295 + 212 | 120,000 |
| a second queue for rows with no TTL | 650 | 341 + 158 | 119,000 |
| all three | 585 | 295 + 158 | 135,000 |
| only what must last half a minute, with no framing and the smallest ring | 250 | 280 + 148 | 165,000 |

None of these was built. Each gains under a tenth, and only where a host's cache is the limit.

Holding back events and checkpoints during a stall would not help. The log could not be trimmed meanwhile, and it grows faster than they do.

## An update's bytes

Of about 4,650, the log has 2,850, events 1,025, checkpoints 635 and the file system the rest.

**The log repeats no key.** A replica's 950 bytes have 652 of keys and values, and 37 of blocks' trailers. Each entry adds about 33, and the rest is the request ID, the receipt and the heads of five commands.
A denser form of entries and trailers might save 60, by our sums.

**The aim of 3,400 bytes needs [events written once](../events-written-once.md).** With no framing at all, three logs and three lasting copies still take 3,300.
