# The baseline

**Decision.** Every later version is measured against one early commit, tagged `baseline`.

`850c25d56799412a803a6b50c82e88677a42ce4b`, tagged `baseline`, is the first commit that did the main
job from start to finish. Later versions are measured against it.

## What it does not do

Every comparison must repeat this, since a later version does more work for each update.

- It takes no checkpoints and trims neither its log nor its streams. Its disk only fills.
- It has no changes of membership, and no limits on memory or disk.
- Plain readers stand in for consumer groups.
- It has bugs that lose data under faults. See [bugs-found.md](bugs-found.md).
- Its load generator and client are its own, and slower than later ones.

## Figures

`kore bench orders --local 3 --rate R --json` with the defaults: 512 partitions, fsync on, two million
records preloaded, 60 s measured. The two commits ran alternately, three times each, on a 32-core VM
that ran nothing else but shared its host. Every run was verified. Times are in ms.

| offered | | `baseline` | `ed2de28` |
|--:|---|--:|--:|
| 10,000 | median | 4.2, 221, 5.0 | 4.4, 4.2, 4.1 |
| | 99th percentile | 412, 2,372, 297 | 173, 240, 109 |
| | server CPU for an update, µs | 1,504, 1,537, 1,423 | 1,386, 1,387, 1,377 |
| 40,000 | median | 33, 20, 67 | 13, 26, 16 |
| | 99th percentile | 1,570, 396, 578 | 66, 151, 105 |
| | server CPU for an update, µs | 477, 482, 426 | 457, 438, 455 |
| | peak memory, MB | 3,332, 3,078, 3,073 | 2,581, 2,616, 2,584 |

Both keep up with 40,000 a second, and **neither met the 20 ms limit on that VM at either rate.** The
baseline's capacity was not searched for. The tail at 10,000 was traced afterwards, in
[rounds.md](../rounds.md).

## Capacity since

On a 32-core development VM, with the same defaults and every run verified:

| commit | `--find-capacity` reported | full runs that failed, with their 99th percentile |
|---|--:|---|
| `ed2de28` | 38,365 | 42,900 (23.6 ms) |
| `595c166` | 35,369 | 46,700 (32.4), 44,200 (43.6), 41,800 (21.1) |

One further run of `595c166`, at a fixed 40,500, passed with a 99th percentile of 14.3 ms. The search
had stepped over the limit, and now closes in between its last failure and its first pass.

## After the hot path was rebuilt

`b2f3862` against the baseline at 40,000 a second, on a fresh 32-core VM (AMD, sync 0.1 to 0.2 ms).
The runs alternated, but for the last two of `b2f3862`. All were verified.

| | `baseline` | `b2f3862` |
|---|--:|--:|
| median | 22, 18, 19 | 6.9, 6.9, 7.2 |
| 99th percentile | 437, 259, 352 | 11.6, 11.6, **31.5** |
| server CPU for an update, µs | 481, 485, 478 | 307, 303, 301 |

One search on that VM reported **54,500 a second** (median 8.3, 99th percentile 13.5). Its full runs
passed at 52,300 and 54,500, and failed at 56,700, 61,500 and 72,300, with 99th percentiles of 433, 86
and 122. Their medians were all about 9, so what failed them was stalls and not load. We did not find
out what stalled.

On the development VM (Intel, sync 0.13 ms), two runs of `b84d7a0` at 100,000 a second had medians
of 9.0 and 8.4, and 99th percentiles of 41 and 17.7. An update took 147 to 150 µs in the nodes and 45 to
47 in the generator. The first had the default lengths. The second had 88 s measured after 1 s.

## What stood between that and 150,000

Each has since had an entry: [disk-footprint.md](../disk-footprint.md), [ceding.md](../ceding.md) and
[waiting-for-memory.md](../waiting-for-memory.md).

- **Stalls.** At 100,000 most seconds have a 99th percentile of 12 to 14 ms, and a few bad seconds
  decide the run. We have seen three kinds: the VM's disk slowing to a third for some seconds, one
  core slowing for ten, and the deletion of a 64 MiB segment.
- **The hot shard** also has a sixth of the other partitions. It is 60% busy at 110,000, and 98% in
  spells when its core seems slow. Moving those partitions off it is the next design to try.
- **CPU.** 195 µs in all is 29 cores at 150,000. The profile is flat. Huge pages took 7% off the
  nodes' share, but their first touch stalls a thread for 10 ms or more in a VM.

## After those

`97288f8` against the baseline at 40,000 a second, alternately, on a fresh 32-core AMD VM. All were
verified. That commit kept the benchmark's events for only 10 s, which `93fe90e` undid.

| | `baseline` | `97288f8` |
|---|--:|--:|
| median | 51.5, 34.6, 13.9 | 6.6, 6.7, 6.2 |
| 99th percentile | 770, 412, 258 | 19.0, 18.6, 10.9 |
| server CPU for an update, µs | 449, 443, 484 | 296, 297, 289 |

One search there reported 67,868 a second, and failed at 70,700 and 73,700. On the Intel VM we expected
105,000 to hold, after one run with a 99th percentile of 18.7. Three more gave 411, 27 and 23, so that
was luck. [The other figures](../../docs/performance.md) are shares of 105,000 all the same, which is the
harder test.
