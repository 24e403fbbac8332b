# The baseline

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
[rounds.md](rounds.md).

## Capacity since

On a 32-core development VM, with the same defaults and every run verified:

| commit | `--find-capacity` reported | full runs that failed, with their 99th percentile |
|---|--:|---|
| `ed2de28` | 38,365 | 42,900 (23.6 ms) |
| `595c166` | 35,369 | 46,700 (32.4), 44,200 (43.6), 41,800 (21.1) |

One further run of `595c166`, at a fixed 40,500, passed with a 99th percentile of 14.3 ms. So the
limit there is about 41,000, and the search steps over it. It should close in between its last
failure and its first pass. The first target, 40,000 as reported by the search, is not yet met.
