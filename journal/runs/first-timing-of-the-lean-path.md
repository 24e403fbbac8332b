# The first full runs of the lean commit path

**In memory, 170,000 updates a second pass. On the disk no gain over `aee78dda` is shown, because the disk's limit is on distinct bytes, and those have hardly fallen.**

Three nodes and the load shared 31 usable cores of a Zen 3 VM. Old is a plain build of `aee78dda`, and new the guided build of `40b12878`. They ran in turn, and every run was verified.

## Full runs

A script raised each build's rate after a pass, and lowered it after a miss.

| data | build | offered | p50 / p99, ms | stolen CPU, s | |
|---|---|--:|--:|--:|---|
| disk | old | 65,000 | 7.9 / 19.9 | 23 | passes |
| | old | 72,000 | 8.1 / 23.1 | 1 | |
| | old | 68,000 | 7.6 / 89.7 | 1 | |
| | new | 100,000 | 7.8 / 54 | 2 | seconds 0 to 7 and 39 to 42 were slow |
| | new | 80,000 | 6.9 / 78 | 3 | only seconds 0 to 3 were slow |
| | new | 60,000 | 4.0 / 17.0 | 1 | passes |
| memory | new | 200,000 | | 1 | four shards a node committed 156,000 |
| | new | 185,000 | | 1 | four shards committed 161,000 |
| | new | 170,000 | 8.8 / 18.4 | 1 | passes, with five shards, at 85 µs for the nodes and 43 for the generator |

The four shards came from [a rule that rounded down](../fewer-shards.md), which is mended. An update wrote 4,950 to 5,100 bytes by the device's count: about 2,860 of log, 1,070 of events and 870 of checkpoints.

**The build with only [the small log](../small-log.md) passed 90,000 on another such VM.** So either the VMs differ, or the disk's work has become worse. The slow seconds come half a minute after the preload.

At 130,000 a second in memory, measured for 10 s after 33, with at most 2 s stolen:

| | nodes, µs | generator, µs | p99, ms |
|---|--:|--:|--:|
| old | 145, 134, 131 | 59, 56, 55 | 87, 17, 16 |
| new | 93, 96, 95 | 39, 43, 42 | about 9 |

## Which bytes the disk cannot bear

A probe with no Kore made synced overwrites of three rings, and wrote three other files in sequence. Each row is one run of 60 s on an idle VM.

| overwrites, MB/s | each ring, MB | other files, MB/s | p99 of a flush, ms |
|--:|--:|--:|--:|
| 460 | 700 | 170 | 0.9 |
| 460 | 700 | 240 | 86 |
| 460 | 700 | 320, as Kore at 160,000 a second | 19 |
| 300, as if events were written once | 512 | 320 | 19 |
| 460 | 128 | 320 | 110 |
| 460 | 700 | 320, into reused files of 3.2 GB | 80 |

**The guesses that reusing files or writing events once would lift the limit were wrong.** What counts is the rate of bytes that are not soon overwritten, and the limit is between 170 and 240 MB/s.
That fits a cache on the host which is written back after half a minute, though we cannot see the host.

Events and checkpoints make about 1,950 such bytes an update, which allows 87,000 to 123,000 a second. Three copies of only what must last half a minute are about 1,550 by our sums, which would allow 110,000 to 155,000.

[Smaller checkpoints](../bytes-on-disk.md) have since gone towards that floor.
