# What a command costs

**Decision.** Sub-batches stay encoded from planning to applying. That saved a quarter, where we had aimed
for two thirds: the rest is cache misses.

## The problem

An order update is two Prepares, a Decide and two Resolves, each applied on three replicas, and eight
letters between leaders. With consensus amortised away, a profile still gave the shards about 90 µs
for an update. The aim was a third of that.

To see this part alone, `cargo run --release -p kore-commit --example cost` plays 512 partitions of
three replicas on one thread, with letters, entries, expiry and checkpoints and nothing else. It is
colder than a real shard, which has a tenth as many replicas.

## What was changed

- **A share is bytes** (`b582d09`). It was a tree of about six allocations, decoded four times. Now
  the thread that plans a batch encodes all its shares into one buffer, the coordinator never looks
  inside one, and intents and events are slices of their entry. A share from a peer is still checked
  as its letter is decoded. The price is that an intent keeps its whole entry in memory.
- **Intents, records and rounds are in hash tables** (`b582d09`), and are sorted where their order
  would show. Small results lie inline. A run keeps its votes and makes its Decide again if it must.
- **Deleting a row moves no other, and expiries are a queue** (`8169011`). See
  [memory-layout.md](memory-layout.md).
- **A share carries its locks** (`33ad152`), worked out once by the planner in place of on each
  replica at each step. That adds 17 bytes to the log for each lock.

## What it came to

µs of CPU for an update in the example, before (`544c233`) and after (`33ad152`). The two ran side by
side, in four sittings, with other work on the VM paused. Each range is over three stretches of one
run. The VM's speed drifts a great deal, so compare only along a row.

| sitting | all replicas, before | after | hot leader for each of its batches, before | after |
|---|--:|--:|--:|--:|
| 1, with a profiler on "after" | 38-40 | 35-39 | 7.2-7.3 | 4.8-5.1 |
| 2 | 59-60 | 34-36 | 10.3-10.5 | 4.5-4.8 |
| 3 | 55-60 | 40-42 | 9.5-10.4 | 5.0-5.6 |
| 4, with two copies of "after" | 45-46 | 33-36 and 42-45 | 8.0-8.2 | 4.4-4.8 and 5.4-5.8 |

So the whole fell by about a quarter, not by two thirds, and the hot leader's part by nearly half.

The main job showed less. `544c233` ran alternately with itself plus these three commits alone, at
50,000 a second, for 5 s each time:

| | before | after |
|---|--:|--:|
| median, ms | 31, 47, 16 | 9, 15, 11 |
| 99th percentile, ms | 90, 226, 397 | 32, 558, 131 |
| server CPU, µs | 246, 249, 289 | 286, 252, 291 |

The median was lower in each pair, and **the CPU was not**. A likely reason is that a shard which is
done sooner makes more and smaller [rounds](rounds.md), but that was not checked. The generator ran
as much as 126 ms late, so these runs were disturbed.

One profile of `33ad152` at 80,000 a second, with all that had changed elsewhere too, gave these two
crates' own functions 20 µs of the shards' 129. Decoding, copying, allocation and reference counts
were 33 more for the whole shard. If half or a little more of that is theirs, they take about 40.

## Wrong guesses

The guess was that allocation and copying were the cost, since the profile blamed `memmove` and
`malloc`. Most of both went, and the blame moved to whatever touched the memory next. Under
cachegrind with a 2 MiB cache an update still misses about 530 times: a command visits some fifteen
separate allocations of its partition, each cold. With 8 partitions in place of 512 the same code took
26-31 µs against 47-56, on a busy machine.

These were tried on `33ad152`, each beside it in one of the sittings above, and were not committed:

| idea | µs | `33ad152` beside it |
|---|--:|--:|
| Encoding small numbers without calling `memcpy` | 36-39 | 34-36 |
| Compiling in one unit | 36-39 | 34-36 |
| The same, in sitting 1, where only the other had a profiler on it | 27-29 | 35-39 |
| A partition's first table and shelves inline, to save three allocations | 32-33 | 33-36 and 42-45 |
| Followers apply each partition's entries every 20 ms, in one go | 31 | 40-42 |
| Huge pages, against the same build without them | 26-28 | 34-36 |

The first four are within the noise. The last two treat the cause. Applying in bulk nearly halves what
followers spend, from 21 to 12, but delays what they serve to consumers. Huge pages are off for
[their stalls](rounds.md).

## Not tried

Acknowledgements could wait and go together. Few pairs of partitions share more than one in the time
that they could wait, so by argument it would save under one letter of the eight, though nearly two
for the hot leader. Prefetching needs either unsafe code or an index of our own.
