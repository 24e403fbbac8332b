# Overload

**Decision.** Each pass of a shard starts at most 128 client requests. The rest wait in a fair queue, which
sheds load, as clients do too.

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

## What is left

- The two longest runs committed less, and terms rose in both. The count includes handovers, and
  the cause was not found: in the traced run no turn took over 58 ms, nor any sync over 85. The
  generator's threads were full and the shards were not. No run lasted a minute.
- Those who are served under overload wait long: the median was 0.5 to 1.6 s.
- A shard that is swamped by its peers alone cannot make them admit less. On three nodes all shards
  carry much the same, and no uneven cluster was tried.
- Batches also wait in the lobby while the log is 200 ms behind. Only the simulator has tested that.
