# Threads that follow the load

**Decision.** A shard and its sockets are a task. A node runs its shards on as few threads as keep up,
and the shards of one thread share each round's wake-up, packets and flush. A busy thread takes an
idle core for itself. The round period follows the measured CPU use, and an idle node ticks every 100 ms.

This helps an idle or moderately loaded node. It does not yet match hand-chosen settings near a
machine's capacity: see the last section.

## The problem

A node had a thread for seven cores in eight, whatever its load, so each message paid for its own
wake-up. An idle node with 28 shards used 26% of a core. Three plain nodes on 32 cores had a p99 of
324 ms at 60,000 updates a second. The local benchmark hid this, as it sized and pinned its nodes.

## Options

| option | |
|---|---|
| Few active shards, which split by ceding partitions | One thread would cost just what `--shards 1` does. But the log cache, admission and checkpoints have budgets for each shard, and a partition can move only when it has nothing unsynced. Not built. |
| A work-stealing runtime | It wakes a thread whenever there is work, which is the cost to avoid. Not built. |
| **Shards as tasks, dealt to threads by load** | Chosen (`b634fe5`). A move changes none of a worker's inputs, so no protocol rule depends on it. Each shard keeps its own epoll instance, so its connections move with it in two system calls. |

The scaler is a pure function of the loads. It splits a thread above 85% of a core while
cores are spare, and merges after a calm second. That wait doubles whenever a merge is regretted.

## Measurements

Three local nodes and 512 partitions. Each figure is one run of 5 or 6 s on an AMD EPYC VM, and the
same settings differed by a factor of two in p99 between VMs, so read only the large differences.
Times are in ms, and CPU is in µs for each update on all three nodes.

| cores | offered | | threads a node | p50 / p99 | CPU |
|--:|--:|---|--:|--:|--:|
| 8 | 6,250 | before, 7 shards | 7 | 39 / 86 | 750 |
| | | tasks, with rounds 500 µs apart | 2 | 12 / 20, 9 / 15 | 648, 568 |
| | | 250 µs apart | 2 | 9 / 19 | 676 |
| | | 1,000 µs apart | 1 | 15 / 22 | 484 |
| 32 | 1,000 | `aa64b0d`, pinned | 6 | 2.3 / 3.6 | 3,054 |
| | | tasks | 1 | 2.6 / 4.8 | 1,989 |
| 32 | 60,000 | nothing pinned, not even the generator | 15 | 17 / 199 | 332 |
| | | the same, but busy threads take cores | 7 to 10 | 11 / 22, 12 / 50 | 227, 270 |
| | | `--pin` | 6 | 9 / 15 | 204 |
| 32 | 90,000 | `aa64b0d`, pinned | 6 | 9 / 17, 9 / 16, 11 / 44 | 185, 175, 195 |
| | | `--pin` | 6 | 11 / 20, 12 / 93 | 177, 202 |
| | | `--shards 6`, and threads take cores | 6 | 12 / 21, 12 / 25 | 180, 198 |
| | | no flags | 5 to 8 | 27 / 237, 61 / 1,033 | 205, 214 |
| 8 of 32 | 20,000 | `aa64b0d`, one shard | 1 | 15 / 45 | 188 |
| | | no flags | 2 | 12 / 31, 21 / 69 | 222, 245 |

An idle node with 28 shards now uses 3.7 to 3.9% of a core. On a slower VM it used 16% with tasks
alone, 8.7% with a tick every 50 ms and 5.7% with one every 100 ms, where `aa64b0d` with one shard
used 8.6%. Half of what is left is Raft's ticks and heartbeats for 512 groups, and a fifth is the
failure detector's 10 ms tick. Going lower needs groups that stop sending heartbeats.

The price of the slow tick is that Raft's timers run at half speed on an idle node. The failure
detector keeps its pace, and its first news ends the idleness.

## Wrong guesses

- **That a thread which is behind needs help.** Mostly it was waiting for a core, beside another busy
  thread, while other cores were idle. Adding threads made that worse: three nodes ran 39 on 22 cores.
  Load now leaves such waits out, and a thread is added only for a spare core, or if it stays behind
  for about 400 ms.
- **That a node cannot pin its own threads** ([cores.md](cores.md)). It need not know who else is on the
  machine, if it leaves a core where it has to wait. With `--shards 6` that matched pinning by hand.
- **That two threads' loads add up.** Two at 57% did the work of one at 95%, and three at 40% that of one
  at 64%. So a split never undid itself. A merged shard is now expected to cost 0.6 of what it did. That
  factor came last, and no run above has it.
- **That sending leaders' messages early in a round pays.** At 100,000 a second p50 and p99 were 14.2 and
  25.1 with it, and 14.4 and 24.0 without. It doubled a round's writes, so the server no longer does it.

## What is left

Near capacity, nodes that share a machine divide its cores unevenly, and 19 shards do not divide evenly
among six threads. We did not find out which of the two makes the tail. Eight cores carry 20,000 a
second, but not within 20 ms. The flusher still takes 15 to 20% of a core, and longer naps for it gained
nothing.
