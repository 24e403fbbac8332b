# Background writes and the log's flushes

**No background work gives the device more than about a megabyte at once. Large files are freed in steps, checkpoints go straight to the device one slice at a time
and into reused files, and a busy node with plenty of room rewrites them later.**

## The problem

In full runs of the main job, p99 stepped from 15 to 30 ms for 16 to 40 s. Short runs never showed it. Two things begin only late in a run:
checkpoint files reach the size at which they are rewritten, and retention begins to delete the hot partition's segments.

## What the device does

A throwaway C loop timed direct overwrites of 64 KiB, each synced, while three threads wrote 510 MB/s in all. The disk is a VM's, with ext4, `discard` and no journal. Each row is one run of 1.5 s.

| in the background | the loop's p50, p99, worst, ms | its time in syncs over 2 ms | CPU, µs a KB |
|---|--:|--:|--:|
| nothing | 0.14, 0.34, 2.6 | 0.2% | |
| new data through the page cache, 128 KiB | 0.20, 0.54, 3.4 | 0.2% | 1.02 |
| new data, direct | 0.31, 0.58, 2.0 | 0 | 0.77 |
| overwrites, direct | 0.24, 0.55, 1.6 | 0 | 0.68 |
| new data, direct, **and files of 32 MiB deleted** | 0.29, 0.66, **17.1** | **6.2%** | 0.70 |

Three more runs of each, in turn, wrote through the page cache and deleted as much as they wrote:

| a file is freed | the loop's p99, ms | its worst, ms | its time in syncs over 2 ms |
|---|--:|--:|--:|
| at once | 0.7 to 0.8 | 17.4 to 17.7 | 7.1 to 8.4% |
| by the megabyte | 1.5 to 1.7 | 2.2 to 8.1 | 0.1 to 2.1% |
| by the megabyte, 2 ms apart | 1.1 to 1.3 | 3.1 to 8.7 | 0.4 to 0.9% |

Kore pauses for as long as a step took, up to 2 ms. While events pile up it frees at once, so that retention keeps pace.

While something else was copying gigabytes, new data took the loop's median to 4.9 ms, and overwrites left it at 0.27.

## The causes

- **Freeing a file stops the device** for half a millisecond a megabyte. All three replicas delete the same segment at once, and each rewrite frees its old file.
- **Checkpoints shared the events' window of writeback.** By reading, four threads of a rewrite starve the event flush, which then widens the window to 2 MiB for both.
- **The log's manifest** replaced four small files for each segment. At 65,000 updates a second, discards took 0.5 to 3.6% of the time though they freed only 1 to 3 MB/s.
- **The scrubs** of the log and of checkpoints let the kernel read ahead, by 8 MiB on this machine.
- **Flushes overlapped as soon as their mean passed 1 ms,** and went on for as long as any was in flight. On a busy disk that makes more syncs, and slower ones.

## What was measured

The storage crate's example `disk_load` puts the main job's writes for three nodes on one disk, with none of its other work. It gives the length of the flush that a random moment falls in.
These are runs at 200,000 updates a second, about 1.1 GB/s, while compilers shared the disk. The runs of 8 s took turns.

| code | background work | seconds | p50, p90, p99 of a flush, ms |
|---|---|--:|--:|
| old | none | 4 | 0.35, 0.55, 2.1 |
| old | events | 4 | 0.48, 1.4, 3.1 |
| old | events and checkpoints | 4 | 0.85, 2.0, 3.4 |
| old | those and rewrites | 4 | 1.2, 2.7, **10.0** |
| old | those and deletions | 8 | 1.3, 3.2, **11.6**; 0.75, 1.9, **8.8** |
| freeing in steps, direct checkpoints, reused checkpoints and manifests | the same | 8 | 0.84, 2.6, **6.0**; 1.3, 3.4, **5.9** |

The changes in the last row were not timed apart. With them, writing checkpoints and their rewrites took 0.55 and 0.76 µs an update on each node, where it had taken 1.07 and 1.21.
**Two later pairs, on a busier machine, did not repeat the gain in p99:** 11.8 and 26 ms for the old code, and 70 and 14 for the new. The gain in CPU did repeat.
The example's rewrites are as frequent as a busy node's would be at twice the state's size.

**These are argued, and were not timed.** Two attempts met stalls of up to a second, with and without them, while the machine was busy.

- **Later rewrites.** A file that is rewritten at three times the state's size costs half a byte for each byte appended, and one at twice the size costs a whole one. Appends were 890 B an update, so that should save about 440.
  The price is room, and a third more to read at a restart or in a snapshot. It also moves most rewrites past the end of a run of 90 s, so **only a longer run shows their cost.**
- **Pauses between slices.** A rewrite otherwise takes a large share of its shard and of the device for some hundreds of milliseconds.
- **Flushing partition logs in turn.** The replicas all wrote 32 MiB at the same moment. They now write evenly, and twice as much to a file at a time. It saved no CPU: 2.3 µs an update, as before.

**The rule for overlapping flushes does not make 40 nodes on one machine cheap.** At 8,000 updates a second their syncers are now idle, but their flushers take 2.5 to 2.9 cores.
A flush costs about 80 µs of CPU here however small it is, so only fewer flushes would help.

**That the step is gone from the main job is not shown here.** One full run of the old code, at 65,000 a second, had no wave of rewrites. Its median was worst while the host held back one to two cores, for 25 s.
So record the steal time with any run. A full run at 140,000 on a slower VM collapsed, before the pauses and the turns were added. Its short runs were already far over 20 ms at 160,000.

## Wrong guesses, and what was not built

- ext4's journal was a suspect, but this file system has none.
- The log's segments were already reused. Zeroes are written only until the log first reaches its size.
- Direct writes save only a quarter of the CPU of writes through the page cache. Events stay in the cache, for consumers that are a little behind.
- The prefaulter's CPU is the first touch of memory that is growing. It falls to nearly nothing once memory is flat.
- **Reusing event segments** needs a change of their format. A record batch's checksum leaves out its offset and its salt. A write that is torn just after those, over an old record batch of the same size, would pass with the old events.
  Masking the checksum with a salt for each file would close that. It may be worth it on a file system with a journal, which can gather the steps of a deletion into one discard.
- **Never rewriting rows that will expire** needs a second file for each group, and a generation for each row.
- Checkpoints half as often would save about 90 B an update, by our sums, because nearly every row outlives the log. The job's values are random, so compression would save little.

## Later checks

- **A stall in seconds 57 to 64 of one full run** matched nothing that Kore begins then. By our sums, at 120,000 a second the first deletion comes at about 49 s, the log's scrub at about 52, and the first rewrite at about 120.
  Retention by age was a wrong guess. In later runs, stalls came at other times, when the device's time for a write rose from 0.2 ms to between 0.7 and 4.6 at an unchanged 560 MB/s.
- A node on tmpfs kept every row through rewrites, backups and kills. So did one whose exchanges of names all failed with `EINVAL`, which reuses no checkpoint file.
- A copy of a data directory by hard links changes with the original. That is not new: the log's segments were always overwritten in place.
