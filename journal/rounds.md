# Working in rounds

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

- A busy worker *naps* after a round, for at most 300 µs, and an idle one never (`server/src/pace.rs`).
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

## What is left

- A local cluster at a *lower* rate has a worse tail. In short runs from a cold start, 16,000 a second
  gave a median of 4 ms but a 99th percentile of 25 to 380, with the generator itself 30 to 95 ms
  late, while 32,000 gave 7 and 13. The cause was not found. It once sent the search for capacity
  down to 5,000, so a probe now also passes on its median. The full run that decides is unchanged.
- The profile is still flat, and bound by cache misses. The generator takes another 100 µs for each
  update from the same cores. Three times the rate needs fewer hand-overs and entries for an update,
  and tuning will not get there.
- Overload is not shed early enough: past capacity, latency climbs to seconds.
