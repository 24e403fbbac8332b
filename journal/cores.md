# A core for each shard

**Decision.** Threads were waiting for a core. So each shard serves its own sockets, on one thread with a
core of its own.

## The problem

With the cost of an update down by a third, 90,000 a second left 30% of the machine idle and no
thread more than 71% busy. Yet the median was 26 ms, the 99th percentile 235, and the generator
began its updates 67 ms late (`b582d09`).

The threads' scheduler statistics had the answer. A generator thread ran for 46% of the time and
*waited for a core* for 41%. Shards waited for 20%. Single waits reached 24 ms, mostly in whole
multiples of the 4 ms tick. There were 58 busy threads on 31 cores. Once a machine is about
two thirds busy, Linux cuts short its search for an idle core, and queues a woken thread behind a
running one. A shard was also found on another core in 22% of consecutive samples, half a
millisecond apart, so it never kept its 2 MB of cache.

[rounds.md](rounds.md) says that pinning did not help. That was measured when other things were worse,
and was the wrong lesson to keep.

## What was tried

Single runs of 5 or 6 s on a 32-core VM, so read only the large differences. The first four rows
set affinity from outside the processes. Times are in ms, and CPU in µs for each update.

| | offered | median | 99th | servers' CPU |
|---|--:|--:|--:|--:|
| 58 threads, left to the scheduler (`b582d09`) | 75,000 | 15.5 | 95 | 228 |
| the same, with fixed cores for shards, socket threads and the generator | 75,000 | 8.9 | 17 | 178 |
| left to the scheduler | 90,000 | 26 | 235 | 194 |
| only the shards pinned, and the rest free to run among them | 90,000 | 25 | 188 | 187 |
| one thread for each shard and its sockets, on its own core (`8ba9bc9`), rounds 300 µs apart | 90,000 | 10.7 | 21 | 156 |
| the same, 100 µs apart | 90,000 | 7.0 | 15 | 177 |
| the same, with no naps | 90,000 | 6.7 | 16 | 198 |

A core of its own took 29% off a shard's CPU at 55,000 a second, with no change to the code.

## What was chosen

Fixed cores for fixed roles waste a good deal, as the roles' shares differ from node to node: the
hot merchant's node has more than half of the batches. So there is one role. A shard's thread
reads its clients' and peers' sockets, drives its worker and writes the answers
(`server/src/worker/event_loop.rs`).

- **Peers.** A shard's connection goes to the shard of the same number on the other node, which is
  where its replicas' messages are wanted. That takes a thread out of each of six hops. A letter
  between leaders is passed on from there.
- **Balance.** Partitions do not move between shards: their places in the log are the worker's
  own. Clients' connections do, a few each tick, from a thread whose rounds are long to the one whose
  rounds are shortest. Sockets are about a third of the work, which is enough to make up for the hot
  merchant. The busiest shard was at 80% when the mean was 71%. Before, it was 95% against 55%.
- **Pinning is asked for**, by `--shard-cores`. A node cannot know who else is on its machine, and
  several containers that each took the first cores would be far worse off. `kore bench --local`
  does know, and shares the cores out (`bench/src/core_allocation.rs`).

Considered and not built: many small workers that move between threads. It would give a hot
partition a thread to itself, but the flusher's answers must stay in order across a move, and each
worker scans the whole log at a restart.

Two more things were tried at 110,000 a second, in single runs on a machine that was not quite
quiet. Seven shards a node (`9d6b71e`) left three cores for the flushers and everything else, and a
flusher then waited for a core longer than it ran. Spinning through a nap, rather than sleeping, made
every figure worse: these cores are probably the two halves of 16 real ones.

Later, partitions did learn to move: see [ceding.md](ceding.md).

## What it costs

A slow round now delays the calls of that thread's clients too, whichever partition they are for.
A busy shard's core looks busier, since short rounds pay more often for their system calls.

## Found on the way

Nodes lead partitions in turn, and partitions were dealt to shards in turn. With nine shards on
three nodes, three shards had all of a node's leaders. They are now dealt by a hash.
