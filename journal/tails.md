# From a commit to its consumers

**Decision.** A shard only marks the partition as changed. One task wakes all subscribers, and coalesces the
wake-ups.

## The problem

At 50,000 updates a second (`81b7722`), events cost the shards about 6 µs for each update, and four
consumers about 9 more. Every append made an allocation, changed two counters that all shards share,
and in each round woke a task on another thread, even on followers that nobody reads. A consumer
searched a queue with one element for each append. With hundreds of consumers, each append marked
every one of their bells.

## What changed

- **Ropes** (`2abc537`). A shard only notes that a partition has news, and only if somebody listens.
  One task rings all the bells, and then pauses 40 µs for each mark that it set, up to 8 ms. So the
  pause grows with the work that a ring causes, and a lone event does not wait.
- **Blocks and runs** (`459f5a6`). An append encodes into the partition's open block. The first
  reader cuts off what has gathered, and the others share it. Memory is counted by the block.
- **A faster CRC-32C** (`9e93e51`). The checksum was the shards' dearest function on this path, 2.8 µs
  with the log's and the peers' frames. [event-format.md](event-format.md) had tried this library in
  a loop, and found no gain. In a node it takes 2.1 to 2.6, so that guess was nearly right: the rest
  is presumably the first touch of the bytes.
- A subscription no longer looks up each partition's leader ten times a second, unless one changed.
  That came after the figures below.

## What it came to

Single profiles of three local nodes on a 32-core VM that ran nothing else, in µs for each update.
Other things changed between the commits, and so did the rate, which lowers costs by itself.

| | commit | updates a second | consumers' threads | sweeper |
|---|---|--:|--:|--:|
| ropes | `2abc537` | 50,000 | 8.7 | 2.8 |
| and runs | `55586c6` | 80,000 | 6.0 | 4.3 |
| later | `b89e528` | 110,000 | 4.0 | 2.7 |

The sweeper gained nothing that shows: two thirds of it is the kernel's page cache.

Many groups that each read everything, at 5,000 updates a second:

| groups | | server's µs for each delivery | writers' p99, ms | consumers' p99, ms |
|--:|---|--:|--:|--:|
| 100 | `81b7722` | 8.4 | 25.8 | 22.0 |
| 100 | `b89e528` | 2.0 | 7.5 | 37.7 |
| 300 | `81b7722` | 3.9 | 30.8 | 31.6 |
| 300 | `b89e528` | | 25.0 | 4,129 |

Deliveries are four times cheaper, and later. The last row fell behind. By then the benchmark kept all
consumers, and the threads that serve them, to the same few cores as the flushers, and those cores
were full; the older run had the whole machine. That it would keep up with more is argued, not shown.

In the main job the pause puts the consumers' p99 about 5 to 9 ms above the writers', which the
limit of 50 allows.

## Left alone

Finding a partition's series takes a lock that all threads share: 0.9 µs on the shards and 0.4 for
consumers. The disk gauge is held to a hundredth of a core, and takes 0.3 µs at 110,000 a second.
