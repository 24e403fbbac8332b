# One thread, or one for each shard

**Decision.** A quiet node runs all its shards on one thread. Any other gives each shard a thread, and each busy thread a core, which the
node's other threads keep off. There is nothing in between.

**This shortens latency under load, and saves little CPU.** The goal of 26 µs an update for the loop and the kernel was missed: they still take about 45.

Unless a row says otherwise, figures are single verified runs of 3 s, with three nodes and the generator on 16 cores of an AMD VM, and data in
tmpfs. Compilers kept its other cores full. Nearly the same settings gave a p99 of 16 ms and of 58, so trust medians and the threads' own clocks more than tails.
Cells are p50 / p99 in ms, and then the nodes' µs for an update. The probe and its switches are at `17055465`, on `keep/loop-lab`.

## The problem

At 70,000 updates a second the shards were 80% busy, and p99 was 76 ms. A batch spent about 18 iterations in the nodes, and a get 5. Yet the median iteration
took only 0.2 to 0.4 ms. The shards also *waited for a core* for a tenth of their time, behind fan-out, the prefaulter, the log's preallocation and the generator's consumers.
Each of those keeps a core for milliseconds, and the backlog then makes long iterations on every other shard.

| at 70,000 a second | | each shard waits for a core | time in iterations over 1 ms |
|---|---|--:|--:|
| elastic threads (`f7323e55`) | 14.7 / 76; 125 | 8% | |
| a thread for each shard, left to the scheduler | 16.4 / 44; 123 | 9% | 24% |
| the same, with slices of 0.1 ms so that shards preempt, and Reno | 15.6 / 58; 118 | 10% | 19% |
| **the same, with all other threads kept off the shards' cores by hand** (`--pin`) | 9.4 / 16; 120 | 1% | 2% |
| the nodes do that themselves, but the generator's consumers roam | 11.3 / 41; 112 | 5% | 3% |

With one shard a node and cores to spare, shards that were 94% busy gave 11.5 / 24. So a busy thread does little harm, and an interrupted one much.
The benchmark now keeps its consumers to the cores that nodes leave free, as it already did with `--pin`. That is part of the gain below.

On a quiet 32-core Zen 3 VM, at 120,000 a second on a disk, `f7323e55` gave 20 / 61, 26 / 54 and 27 / 51, at 155 µs. `f8ea8b28` gave 11.2 / 19, 12.2 / 33, 12.7 / 25
and 16.6 / 129, at 141. It also has cheaper commands, a cheaper client and changes to the disk, so this change's own part is not known. At 160,000 both it and `--pin` were beyond capacity:
37 / 349 and 41 / 362, against 48 / 127 and 40 / 140.

## Settings on 32 cores

These are two runs each, of 8 s after 4, at 140,000 a second on the quiet Zen 3 VM. The nodes had 22 of its cores.

| | first run | second run |
|---|---|---|
| six shards a node, a period of 250 µs, rounds of 450 | 26.7 / 79; 127, with stolen CPU | 13.2 / 26; 122 |
| `--pin` | 12.7 / 23; 127 | 14.5 / 27; 125 |
| a slice of 0.1 ms for the flusher | 13.1 / 28; 126 | 16.0 / 37; 124 |
| that, with the flusher kept off the shards' cores | 15.4 / 96; 128 | 13.4 / 27; 123 |
| short slices for the flusher and the shards | 14.7 / 33; 127 | 14.2 / 33; 124 |
| a period of 150 µs | 16.3 / 59; 131 | 14.2 / 32; 129 |
| a period of 350 µs, rounds of 950 | 18.3 / 40; 122 | 17.3 / 34; 119 |
| no migration | 14.0 / 63; 126 | 16.8 / 50; 124 |
| **five shards** | 16.7 / 59; 112, with the generator late | 14.8 / 26; 108 |

Five shards save 12% of the CPU, and `0ca1a030` made them the default. That was undone, because they saturate sooner. At 150,000 a second, in three alternate runs,
six shards had a p99 of 52, 49 and 62 ms, and five had 284, 50 and 167.

## Options for a quiet node

| six shards, 1,000 a second | |
|---|---|
| elastic threads | 0.9 / 2.2; 1,329 |
| always a thread for each shard | 1.3 / 2.2; 2,448 |
| that, but a thread runs the sleeping shard that it posted to (`fd1412a3`, on `keep/loop-handoff`) | 1.3 / 3.1; 2,487 |
| elastic threads, later | 1.1 / 3.3; 1,529 |
| **one thread for all shards,** just before that | 1.1 / 2.4; 1,680 |

The hand-off removed only a sixth of the wake-ups, as most come from sockets and the flusher. Gathered shards keep their own buffers, so they
do not share packets as they did.

While both were paced, numbers of threads in between gained nothing. At 20,000 a second, elastic threads gave 6.5 / 12.7; 253, and three fixed ones a node 6.6 / 11.7; 233. So the scaler, the pool, the count
of neighbours and the nested epoll are gone. A node with 16 shards and a middling load was not measured, and probably uses more CPU than it did.

On two cores, 6,000 a second went from 52 / 201; 239 to 21 / 39; 225. There the change is that pacing counts a wait for a core as load.

## A few clients that wait for each answer

The first version went by CPU alone. Four such clients saturated the one thread, so the shards were spread. Their wake-ups then counted as load, so they were paced too.
One run at 1,000 updates a second also stayed so after its preload, with a median of 4.9 ms. Now a node with cores to spare is paced only if it has many requests in flight,
and is spread only if its passes are long.

These are transfers a second from `kore bench transfers`, in single runs of 2 s. Each cell is against `f7323e55` in the next or the last run. The newer builds also have a cheaper commit.

| clients | by CPU alone | **now** |
|---|---|---|
| 4, on 10,000 accounts | 1,509 against 5,154 | 6,687 against 7,095 |
| 32 | 7,220 against 9,903 | 26,241 against 15,744 |
| 256 | 31,825 against 23,883 | 67,496 against 42,083 |
| 64 that compare-and-set 16 accounts | 356 against 614 | 801 against 719 |

The rule for pacing alone gave 2,883 for four clients. **The price is CPU at a middling load.** The main job at 20,000 a second now gives 2.1 / 5.7; 384, where it gave 6.6 / 11.7; 233.
At 70,000 that rule gave 9.4 / 17; 116, against 10.0 / 22; 114 without. The other sections' figures are from before it.

## A few clients with large batches

**Spreading the shards sooner did not help, and was undone.** Eight clients with batches of 500 keys are [slower with the guided build](runs/timing-of-0.3.0.md#other-traffic) than with the plain one, and the nodes take half as many cores.
We guessed that the faster build stays gathered, just below the four fifths of long passes that spread it. With a half in their place, it made 1,071 batches a second on as few cores as before. The cause is not known.

In single runs of one node with four shards, gathering cost batches of 100 to 2,000 keys 4 to 13% of their rate, and batches of two keys nothing.

## Wrong guesses

- **That a thread which waits for a core is on a full machine.** Unpinned shards waited for a quarter of their time beside idle cores. A rule against pinning such threads
  left medians of 35 to 49 ms, as they also drove the pinned ones off. A shard now always tries, and gives up only after a second of waiting on its own core.
- **That the period matters near capacity.** With `--pin`, 250 µs and rounds of 450 gave a median of 9.7 ms at 119 µs, no rounds 10.2 at 125, and 500 µs with no rounds 14.0 at 113.
  Unpinned, 120 µs gave 10.1 at 125. Iterations then follow each other with hardly a sleep.
- **That confining threads by name reaches all that are new.** A shard starts the readers of old log entries, which kept its one core. Each runtime's threads now begin on the node's cores.
- **That BBR's pacing delays peers.** Reno gave the same median.
- **That short slices help on eight cores.** They gave 16.5 / 33 against 19.7 / 51 at 28,000 a second, and 21 / 72 against 19.5 / 41 at 32,000.
- **That eight cores are better off with one shard a node.** It gave 17.5 / 70 at 28,000, and fell behind at 32,000. No setting kept eight cores within 20 ms at those rates.

## What is left

With `--pin` at 70,000 a second, an update took the shards 13.6 µs to read and plan calls, 21.3 to respond, 11.4 for peers' sockets and wake-ups, and 52.6 in the workers.
In an unpinned profile `send` had 24 µs, `recv` and `read` 5, timer interrupts 2.5, epoll 1.9 and sleeps 1.2. A request is already one `recv` and one `send`. No function under
`send` had more than 1.4 µs, and on loopback it includes the receiver's TCP, so [batching the calls](lean-edges.md) would not help.

Connections are now prefetched, in functions that had about 1.8 µs. That gain is below the noise, and was not measured. Each call is still copied once out of the read buffer.
Migration stays, as tails were worse without it. The balancing of connections was not tried without.
