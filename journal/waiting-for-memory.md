# Waiting for memory

**Decision.** TLB misses are much of a shard's cost, so a busy node uses huge pages, and a background thread
takes their page faults.

## The problem

At 100,000 updates a second (`27c568e`) the shards took 112 to 130 µs for an update, and the profile
was flat: no function of ours had 3%. But each cost five or ten times what it should. A lookup in a
hash table of two entries took a microsecond.

A throwaway C loop chased pointers on the same 32-core VM (Intel). In ns for each load:

| lines | spread over | small pages | huge pages |
|--:|--:|--:|--:|
| 4,000, which fit the core's cache | 2 MB | 7.6 | 7.5 |
| the same | 256 MB | 38 | 22 |
| the same, with a nap of 200 µs after each 2,000 | 256 MB | 54 | 37 |
| 1,000,000 | 512 MB | 340 | 152 |

So even a hit in the cache costs five times over if its page is not in the TLB. The first touch of a
huge page took 5.5 ms, since the host backs it a small page at a time, and that is why
[rounds.md](rounds.md) turned them off.

## What was tried

Single profiles of 3 s at 100,000 a second. Shards' µs for each update:

| | µs | p99, ms |
|---|--:|--:|
| built for quick profiling: no LTO, frame pointers | 132, 129, 128 | 30, 25, 19 |
| that, with huge pages | 123 | **332** |
| that, with jemalloc | 142 | 807 |
| that, with jemalloc and huge pages | 120 | 31 |
| thin LTO, one unit for each crate | 112 | 21 |
| fat LTO, which took twice as long to build | 111 | 17 |
| thin, with a gigabyte touched beforehand and nothing given back | 104 | 14 |
| the same, with huge pages | **93** | 13 |
| fat, with the same | 102 | 15 |

The gain is real only if somebody else takes the faults. So a *warmer* thread allocates a few large
blocks ten times a second, touches them and frees them (`3e1c375`, `crates/io/heap`). The allocator then
hands out memory that is already there. This leans on mimalloc using what it has had before it takes
more, and on two options that its bindings do not name. A test checks the options.

One unit for each crate was kept at first, on the strength of that table. But its first row has no
LTO at all. Against thin LTO with the usual sixteen units, short runs at 130,000 a second gave 112 to
118 µs (four) and 114 (one), and the build took 170 s in place of 70. It was taken out again.

Considered and not built: faulting small pages and collapsing them later, as jemalloc's huge page
allocator does. The copy blocks everybody who touches that page, for the same 5 ms. Profile-guided
builds would suit so flat a profile, but a profile names symbols by a hash that differs between
checkouts, so a plain `cargo build` could not use one.

## Measuring a few percent

By accident one binary was run six times as if it were six variants. It gave 95 to 104 µs. The host's
speed drifts by more than most changes are worth. So the smaller changes were switched on and off
*within* one run, every 200 ms, and the profiler's samples were sorted by the clock. That is good to
about 1%. At 120,000 a second, with each one switched off:

| without | shards' own code | their kernel time | generator's own code |
|---|--:|--:|--:|
| shelves, which give a thread the block that it freed last (`1a3cbf9`) | +2.9% | +0.4% | +5.0% |
| freeing an entry as soon as it is applied (`31f06c3`) | +3.4% | +0.6% | -0.4% |
| followers applying every 25 ms, and not every 8 | +2.7% | +0.3% | -0.6% |
| and with naps twice as long | -1.6% | -8.0% | +0.4% |

Building for AVX2 (`4e6ef4d`) could not be switched so. It came in with the first two rows, and the
three together took the ratio of the shards' own time to their kernel time from 2.25-2.70 (nine runs)
to 2.06-2.19 (two).

## What it costs

- A busy node keeps what it frees, up to 70% of its memory limit, and about 100 MB in reserve.
- Beyond that limit, or with fewer than three shards, it has small pages and none of this gain.
- While memory grows, the warmer takes a fifth of a core or so on this VM.
- A new leader may have to read back from its log the last few entries that a follower lacks.
- The shelves are unsafe code, for about 2.5 µs of an update.

## Wrong guesses

We blamed mimalloc's order of reuse for much of the cost, and it was 3%. CUBIC in place of BBR, with
fewer acknowledgements between peers, was better in two pairs of runs, worse in one and no different in one.
It was left out.
