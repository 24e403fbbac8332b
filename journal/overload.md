# Overload

**Decision.** Each pass of a shard starts at most 128 client requests. The rest wait in a fair queue, which
sheds load, as clients do too. While votes are late, a leader also [limits its batches in flight](#a-window-for-late-votes).

[The gate](overload-gate.md) has since replaced the shedding, in shards and in clients, and the window's target of 20 ms.

## The problem

Every queue had a bound, retries had a budget, and copies of a batch joined each other. It still
collapsed. Offered 200,000 updates a second at `2abc537`, three nodes committed 1,655 a second and
held 567 elections in ten seconds. The bounds were each sensible and added up to seconds of work,
which was done, timed out, and was asked for again.

Twice the *capacity* did not show this at first. At 82,000 a second `46e5adf` committed everything,
in a median of 82 ms, since the limit on latency is met well before the cores are full.

All figures are single short runs, without preload, with nodes and generator on one 32-core VM. The
hot path was getting cheaper meanwhile, so rates from different commits do not compare closely.

## What was tried

**A throttle on queueing delay** (`83014d6`). Each shard measured how long jobs waited in its inbox,
and felt for the rate of starts that kept this at 3 ms. The excess waited in a lobby.

| | offered | committed | elections |
|---|--:|--:|--:|
| nothing | 200,000 | 1,655; 2,757 | 567; 533 |
| throttle | 200,000 | 66,900 | 0 |
| throttle, on 8 cores that other work shared | 30,000 | 25,200 | 0 |
| the same | 70,000 | 6,000 | 0 |

The last row ended it. A shard that waits for a core sees delay however little it admits, so the
rate sank to its floor and left the cores to those who were busy being refused. It also needed a
target, a gain, a floor, and a rule to tell a stall from a queue.

**A bound on each turn** (`55ea5c3`), which was kept. A turn does all that peers ask, and starts at
most 128 of clients' jobs. Work that has begun thus comes first, a slow shard admits less simply by
taking fewer turns, and below capacity it costs a comparison. It was not run on the 8 shared cores.

| jobs in a turn | offered | committed | elections | |
|--:|--:|--:|--:|---|
| 128 | 260,000 | 354 | 222 | before `8ba9bc9`; see below |
| 48 | 260,000 | 97,500 | 0 | the same build |
| 128 | 260,000 | 100,300 | 0 | after it; the generator's cores were full |
| 32 | 260,000 | 107,200 | 0 | the same build |
| 128 | 230,000 | 124,700 | 0 | `7fabb53`, 15 s; capacity was about 110,000; 1.7 GB a node |
| 128 | 230,000 | 92,100 | 53 | `6ee95a3`, 28 s; 1.8 GB a node |
| 128 | 230,000 | 112,300 | 3 | `dddd488`, 28 s, traced; 2.1 GB a node; other tests were running |

The first row is not explained. The disk was nearly full and gigabytes were being deleted from it,
and sockets were then read by threads whose queues no shard could see. It did not come back once
shards read their own sockets. 32 jobs did a little better under overload and worse near capacity
(a 99th percentile of 74 ms against 33, at 115,000), where it holds the hot partition back.

## Who waits, and who is refused

- **Lines take turns**, one for each partition's reads and one for its batches. A hot partition then
  waits behind itself, and the main job is held up at its get, with no priority to tune.
- **Nobody is refused for the first three seconds** of a crowd, unless the lobby is full. Bursts of
  four times 50,000 a second, a tenth of a second long, cost up to 338 ms and no refusal.
- **Clients shed too.** A refusal that crosses the network costs both ends a good part of a call.
  Once callers are being told "busy", a client refuses a share of like calls unsent. This went in
  together with the bound on turns, so its own worth is argued and not measured.
- **A failover's backlog is outside the retry budget** (`6ee95a3`). With the hot leader cut off at
  80,000 a second, 1,245 updates had been refused; with this and a larger lobby, 6 were.

## A window for late votes

Once many shards shared few threads, the collapse came back ([one-machine](one-machine.md#overload)). We counted
each kind of work in each second, with 160,000 updates a second offered to three nodes on a 32-core VM.

A thread that fell behind admitted little. But most of its work comes from other threads, whose iterations were
still short, so they went on admitting. Its backlog lay in its peers' sockets, where no admission queue saw it.
Past 100 ms that caused resends and inquiries, and past 500 ms aborts and second attempts. One run with
`--uniform`, in thousands a second:

| second | 1 | 2 | 4 | 6 | 9 |
|---|--:|--:|--:|--:|--:|
| updates committed | 80 | 96 | 70 | 34 | 13 |
| votes repeated | 85 | 142 | 157 | 111 | 79 |
| inquiries answered | 58 | 135 | 267 | 318 | 350 |
| attempts that timed out | 23 | 29 | 46 | 66 | 49 |

Demotions and elections came only after the timeouts. It also collapsed with remote coordinators switched off.

| option, one run each | committed a second | |
|---|--:|---|
| Shed after 0.3 s of congestion, and not 3 | 114,000 | It would refuse bursts and a failover's backlog. |
| 12 jobs for each shard's iteration, offered 220,000 | 95,000 | The right number depends on the threads and the machine. |
| The generator keeps 4,096 updates in flight on each thread | 127,000 | Users' clients would not. It showed that a bound on work in flight is enough. |
| **A window for each leader, while votes are late** | below | A fixed window would be too small for a slow network. |

When the mean wait for a vote passes 75 ms in two periods of 100 ms, a leader halves its batches in flight
(`node/src/shard/vote_window.rs`). The rest wait in the admission queue. Timeouts fell to at most 6,000 a second.
Reads do not overtake those batches. Offered 220,000, that gave 95,000 against 66,000, in one run each.

These are alternate verified runs of 5 s after 5. The host was busy in the first, and grew quieter. The generator's
cores were full wherever we looked.

| offered | `aa64b0d` | with the window |
|--:|---|---|
| 160,000 | 114,000; 115,000; 139,000 | 79,000; 89,000; 125,000 |
| 220,000 | 108,000; 100,000; 131,000 | 45,000; 76,000; 123,000 |

So the collapse is gone, but on a busy host less is committed than at `aa64b0d`. In the simulator, participants
that can take 3,000 batches and are offered twice that committed 300 without the window. The test requires 2,000.

With `--network-delay 10ms` at 80,000 a second, about 10,000 updates are in flight and a vote takes 37 ms. The
p50 / p99 was 157 / 646 and 131 / 163 ms with the window, and 185 / 513 and 137 / 172 without. In the first of those
runs, on the busy host, 897 updates failed, and in the others none. It has not been run on separate machines.

A threshold of 40 ms did better on loopback (92,000 against 79,000), but is too near that 37 ms. Where votes always
take over 75 ms, each new leader holds batches back for a second or two, until it takes that wait as normal.

## Short queues under overload

Offered twice their capacity, shards stayed 97% busy and committed 0.6 to 0.75 of it. The nodes' counters showed why.

- 31% of calls were refused, and a refusal costs as much kernel time as an answer. Two in five of them were batches, whose gets were then wasted.
- Those that were served waited 150 to 450 ms, so their memory and their sockets had left the cache.
- Once clients had backed off, a node forgot its overload within a second. It then let another backlog grow for three, and refused all of that.

These are single runs on 16 cores of a busy VM, with one shard a node and 600 clients. That cluster keeps up with 30,000 a second (p99 24 ms), and not with 35,000.

| each row adds to the last | offered | committed | mean time in a node: batch, get |
|---|--:|--:|---|
| reads are refused as they arrive, and batches only much later | 60,000 | 24,300 | 180 ms, 155 |
| a window that applies aims at votes of 20 ms, and old requests are refused too | 60,000 | 18,400 | 264, 458 |
| overload is remembered for five seconds | 60,000 | 23,900 | 42, 11 |
| clients shed reads until one in 18 is refused; on a disk, and with a cheaper apply | 70,000 | 32,800 | 55, 18 |

So the nodes' changes shortened the waits, and showed no gain in commits until clients shed more. Before all of them, with 2,500 clients, 22,400 of 65,000 were committed.
Only the last two rows were measured long after the first backlog: for 4 s after 16, and 5 s after 13. Starting 32 jobs in an iteration, and not 128, gained nothing in three pairs of runs.

The window's target grows with the wait for the node's own log. Otherwise a disk that stays slow after a stall would shrink every window to its least. That is argued, and not measured.

Rounding the window up at first kept it from ever reaching its least, where alone a wait is taken as normal. With votes that always took 21 ms, one overload left a busy group with 20 batches
in flight for good. A late period now shrinks it by at least one. A unit test found that, and the table above is from before it.

**One rule was wanted in place of these limiters, and was not built.** A single window over all of a shard's requests would fill with batches that wait for a dead leader or a
contended key, and hold up bystanders. A window that always aims at 20 ms would throttle wide clusters, whose held packets take that long. The bounds in bytes protect memory, which no delay shows.

When the three seconds of grace end, the whole backlog is refused at once, and clients then shed too much for two seconds. Commits fell to a third in those.

## What is left

- The two longest runs committed less, and terms rose in both. The count includes handovers, and
  the cause was not found: in the traced run no turn took over 58 ms, nor any sync over 85. The
  generator's threads were full and the shards were not. [A later run](runs/faults-within-capacity.md#overload) of four minutes showed neither.
- No uneven cluster was tried. One swamped node among many hardly moves the mean wait for a vote.
- Batches also wait in the lobby while the log is 200 ms behind. Only the simulator has tested that.
