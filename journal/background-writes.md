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

While something else was copying gigabytes, new data took the loop's median to 4.9 ms, and overwrites left it at 0.27.

## The causes

- **Freeing a file stops the device** for half a millisecond a megabyte. All three replicas delete the same segment at once, and each rewrite frees its old file.
- **Checkpoints shared the events' window of writeback.** By reading, four threads of a rewrite starve the event flush, which then widens the window to 2 MiB for both.
- **The log's manifest** replaced four small files for each segment. At 65,000 updates a second, discards took 0.5 to 3.6% of the time though they freed only 1 to 3 MB/s.
- **The scrubs** of the log and of checkpoints let the kernel read ahead, by 8 MiB on this machine.
- **Flushes overlapped as soon as their mean passed 1 ms,** and went on for as long as any was in flight. On a busy disk that makes more syncs, and slower ones.
