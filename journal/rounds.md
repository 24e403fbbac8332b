# Working in rounds

**Decision.** Wake-ups and small writes were most of the cost, so a busy worker waits briefly between passes
of its event loop, and does more in each.

## The problem

The first cluster that did the main job was far too dear. On three local nodes an update cost the
servers over 400 µs of CPU, and 40,000 a second left the median at twice the limit on the 99th
percentile. The profile had no peak. It was wake-ups, small writes and cache misses.

A worker that takes each input as it comes makes rounds of one or two inputs, and a round's messages
and flush cost the same however little they carry. At a modest rate such eager rounds spent 585 µs
on an update. More load made each update *cheaper*, which was the clue.

## What was compared

Three local nodes, 512 partitions, fsync on, on a 32-core VM that ran nothing else. Old and new ran
alternately, three short runs each, and the ranges are over all three. Times are in ms.

**Leaving HTTP/2 on the hot path.** [client.md](client.md) predicted a third less for a request.

| offered | | gRPC, `a588d6c` | framed TCP, `06da1a9` |
|--:|---|--:|--:|
| 40,000 | median | 37-50 | 26-77 |
| | 99th percentile | 120-421 | 138-404 |
| | server CPU, µs | 417-429 | 360-429 |
| 80,000 | commits a second | 43,000-60,000 | 59,000-70,000 |
| 120,000 | commits a second | 19,000-61,000 | 56,000-66,000 |

At 40,000 the ranges overlap, so there is no gain to claim. The framed pipeline stayed because it
holds up under overload. The gRPC one is still served, for clients in other languages.

**Fewer, fuller rounds** (`0087c00`), which is three changes, timed together:

- A busy worker *naps* after a round, for at most 300 µs, and an idle one never (`server/src/shared/pacing.rs`).
- A read is confirmed by a *roll call* of as few followers as make a majority. The library's
  ReadIndex sends a heartbeat to all of them, and each answer can set off an append.
- A Resolve that nobody waits for *lingers* up to 10 ms, to share an entry with the next command.
  It goes at once if a read or a batch runs into its lock.

| offered | | before, `06da1a9` | after, `a29d488` |
|--:|---|--:|--:|
| 1,000 | median | 3.0 | 2.8 |
| 40,000 | median | 12.7-28.5 | 10.0-11.8 |
| | 99th percentile | 27-143 | 36-114 |
| 70,000 | median | 102-250 | 41-49 |

The same `06da1a9` has medians of 26-77 in one table and 13-29 in the other. They are different VMs,
so compare only within a table. The 99th percentile did not move, and the rest of the work was on it.

## The slowest requests

These are single runs on a development VM. They say where the time went, and no more.

| what was seen | cause | change |
|---|---|---|
| Flushes of the log took 30 to 125 ms now and then. | Events and checkpoints left the page cache all at once, ahead of them. | They trickle out 256 KiB at a time (`bbc2856`). The stalls went. |
| One shard of five was full while cores were idle. | The hot merchant's partition shared it with a fifth of the rest. | Shards for two thirds of the cores (`b271641`). |
| The generator ran 8 ms late on idle cores. | A woken thread waited out another's turn. | Ask the scheduler for 100 µs turns: 0.9 ms (`b271641`). |
| 22 rounds in a run took over 7 ms. | The first touch of a huge page. | No huge pages: 3 such rounds (`aaafcec`). |

Pinning threads to cores did not help. Nor did making the allocator slower to return memory. The
roll call and lingering were expected to be the large gain, and took 307 µs down to only 283.

Whole-program optimisation in one unit took 4% off the CPU for an update in each of three pairs of
runs, with no clear effect on latency. It was left out, since the simulator and every mutant are
built with the same profile.

## A worse tail at a lower rate

At 10,000 a second the median was 4 ms but the 99th percentile 110 to 240, on a machine half idle,
while 32,000 gave 7 and 13. It once sent the search for capacity down to 5,000, so a probe now also
passes on its median. The full run that decides is unchanged.

Huge pages, a cold start and noisy neighbours were all blamed in turn. Longer naps made it worse.
Then the load of each core showed one at 99% and the rest at 50%. The VM's disk has one queue, and
all its 13,000 interrupts a second went to that core. Any thread that was woken there starved. With
the data in memory the tail was 3.5 ms.

Kore now keeps off that core when it has more than 15 (`cli/src/kernel.rs`). At 10,000 a second, in
alternate runs of 8 s, the 99th percentile went from 16, 383 and 69 ms to 6.8, 9.9 and 7.7. One pair
of runs at 46,000 showed no gain (37 before, 64 after). Fewer flushes would treat the cause, and
would help a small machine too. That was not tried.

## What was left

[cores.md](cores.md) goes on from here.

- The profile is still flat, and bound by cache misses. The generator takes another 100 µs for each
  update from the same cores. Three times the rate needs fewer hand-overs and entries for an update,
  and tuning will not get there.
- Overload was not shed early enough: see [overload.md](overload.md).
