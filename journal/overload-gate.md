# One gate for overload

**Each shard finds the share of requests that keeps its standing queue near 10 ms. A request draws one ticket, and passes if that is within the share of every Raft group that it needs. Clients draw the ticket themselves if they know the shares, and nodes draw it for the others.**

## The problem

[The old limiters](overload.md) kept a cluster alive, and little more. A shard refused almost nothing for three seconds, and then its whole backlog at once, so commits had a p99 of 2 to 3 s.
Each client guessed a rate from its own failures, which takes too long when 2,500 clients each see a few. Only the Rust library did even that. A refusal costs a node as much kernel time as an answer, and it fell on the thread that had none.

An experiment admitted the share of gets that kept a shard's iterations under 1.5 ms of CPU, and told clients that share. It took the p99 to 0.1 s. But its threshold suited one machine, it shed no batches,
and clients applied the worst share of any node to all their calls.

## The design

| question | answer | why |
|---|---|---|
| What is the signal? | The least backlog in 50 ms, divided by the work done in that time. The backlog is the admission queue, and an iteration's messages beyond 1,024. | It is a time, made of counts. It does not depend on a core's speed or on how a thread sleeps. A hot home has few requests of its own, and its backlog is in messages. |
| When is it overload? | When the outstanding work still sets new highs after 0.5 s, or a wait of 100 ms has stood for 3 s. A slow disk's time counts for a third. | A burst, a stall or a failover leaves a backlog that is large but drains. Callers that wait for their answers leave one that is flat. |
| What is limited? | The groups whose requests have waited, or all that the shard leads if its thread is behind. | A node's other shards, and other nodes, may have room. |
| Who knows the shares? | The shard tells the leaders that send it batches. Every node tells its clients all that it knows, ten times a second. | With remote coordinators, a hot home never sees its clients. |
| What of a client that ignores them? | The node draws its ticket. A ticket that comes with the call is used as it is. | Both kinds have the same chance, and a stale share costs only a refusal. |
| Gets or batches first? | A batch draws from the lowest third of the tickets. | Up to three times the capacity, gets alone limit the main job, and none is wasted. A load of only batches is still limited. |
| And Kafka? | A producer gets a `throttle_time_ms`, and its next request is held for that long. | A refusal would make an idempotent producer send all later record batches again. |

While the gate is closed, the queue also refuses gets that have waited 30 ms, and batches that have waited 60. That clears the backlog of the first half second, and bounds the wait while the share settles.

The gate replaced the shard's three seconds of grace and its two memories of congestion, and the Rust client's shedder.
The [vote window](overload.md#a-window-for-late-votes) itself stays. It turns a queue in a network or at a participant into one that the gate can see. Every bound in bytes stays too.

## What was measured

Each of three nodes had one core, with one shard and 12 groups, and the generator had three. There were 600 clients, one consumer group, no preload, and data in memory. The build had no LTO, and was from before
the [lean commit path](lean-commit.md). The host's other 26 cores had a load of 100 to 170, and the cluster's capacity drifted between 20,000 and 30,000 a second with that, even within a run.
So these single runs show the shape, and cannot tell 85% of capacity from 95%. Latencies are the p99 of commits in each second after the first, in ms.

| build | offered | thousand commits a second | p99 |
|---|--:|--:|--:|
| no gate | 24,000 | 20 | the median of all updates was 125, and consumers' p99 1,287 |
| the first gate | 40,000 | 24 to 27 | 188 to 426 |
| the vote window aims at 75 ms | 45,000 | 22 to 26 | 213 to 254 |
| … and 48 starts in an iteration | 45,000 | 16 to 24 | 111 to 459 |
| … and 24 | 45,000 | 15 to 23 | 119 to 1,180 |
| … 128 starts, and an iteration's length counts as waiting | 45,000 | 22 to 24 | 156 to 492 |
| … gentler gains, with `--hot-share 100` | 45,000 | 22 to 33 | 205 to 393 |
| … the same, with the hot leader killed | 45,000 | 15 to 21 after it | 623 in that second, and then 172 to 238 |
| an earlier start, and gentler still | 33,000 | 22 to 31 | 115 to 279 |
| the same | 50,000 | 17 to 26 | 221 to 295 |
| the same, in fourfold bursts | 10,000 | 13, with no refusal | 66 to 172 |

The kept gains were then run on top of the lean commit path, which raises the capacity by itself. All runs were verified, and lasted 6 to 12 s.

| build and load | offered | thousand commits a second | p99 |
|---|--:|--:|--:|
| no gate, and no lean path | 44,000 | 17 | consumers' p99 was 2,324 |
| the gate | 34,000 | 22 to 30 | 139 to 442 |
| the gate, two runs | 44,000 | 25 to 33; 24 to 30 | 147 to 311; 164 to 229 |
| the gate, with a generator that ran up to 0.5 s late | 64,000 | 17 to 30 | 172 to 786 |
| `--hot-share 100` | 44,000 | 28 to 34 | 164 to 295 |
| the same, with a generator that ran up to 0.8 s late | 55,000 | 16 to 31 | 188 to 1,049 |
| the hot leader is killed | 44,000 | 17 to 22 after it | 295 and 426 before, 786 in that second, and then 172 to 221 |
| fourfold bursts | 12,000 | 16, with no refusal | 74 to 111 |

On the earlier build, after the load fell from 50,000 to 10,000, one update in twenty was refused in the second second, and none in the third. The p99 was then 28 to 70 ms, and this rig gives 19 to 53 at that rate with no overload.

## Wrong guesses

- **The vote window fought the gate.** Once it applied, it aimed at votes of 20 ms, and a full iteration alone took 7. So it shrank until the shard started a fifth of what it could, and the gate followed it down.
  At 75 ms, which the runs above had, the simulator's slow participants committed 1,911 batches, where the test requires 2,000. That test passes at 20 to 60. So the window aims at 50, which was not run on real processes.
- **A shard's backlog need not grow under overload.** Once one node refused gets, another's queue stood flat at 100 to 200 ms, and its gate closed a second late. So a peer's share now ends the grace of a shard that has a long queue.
- **Shorter iterations did not pay.** They nearly halved the p99 at best, and cost about a tenth of the commits.
- **A share that rises ever faster overshoots.** Gets that pass bring their batches 100 ms later. So the share speeds up only after 0.7 s without a queue, and is not cut while the wait falls fast.
- **A lower share does not empty every queue.** With 300 ms added to each sync, batches wait for the log however few they are. Offered 12,000, the cluster committed 1,500 a second, nearly all in the first, and the share could not have risen again. With no gate it committed 2,200.
  So a wait within twice a slow disk's own now counts for nothing, and is not refused. That rule was tested only against a model, and [has since been replaced](slow-disks.md).

## What a second reader found

These are single runs on three to six cores of a host with a load of 100 to 190. The figures with and without a fix are from builds with debug assertions.

- **Bulk loads failed.** Twelve processes each fired 2,500 batches at once. Their backlog left the sockets slowly, so it still grew after 0.5 s, and 39 to 74% failed as busy in the three processes sampled. One process alone was not refused.
  Now growth must last 3 s while most calls come behind 100 unanswered ones on their connection, and none failed. The node decides that, so it holds for every library. A backlog that outlasts 3 s is refused, as it was before the gate.
  Having the libraries retry was rejected: under a lasting overload, commits would take seconds.
  Overloaded by 600 clients, the gate still closed within the first second in eight runs of nine. In the other, with a late generator, that second had a p99 of 4.2 s, and the cause was not found.
- **A slow disk closed the gate on a load that the cluster could carry.** The vote window took the syncs for a queue, and shrank until it had learnt their length. Its limit is now at least 1.5 times the wait for the leader's own disk.
  Of 10,500 updates in 7 s, 4,861 had failed with syncs of 100 ms, and now none did. With 60 ms it was 4,778 and 622. With 38 ms it was 748 and 1,788, so **that range is not mended.** The old limiters failed there too.
  With 300 ms, batches start only while the log is idle, and the cluster still commits a few hundred a second.
- **An import stopped at the first refusal.** It now sends the batch again, for up to a minute.
- **These held:** one process that fires 100,000 puts, or has 6,000 callers in a loop, and a leader's death at 10,000 updates a second, were refused nothing. By reading, no library calls a batch that may have run "not attempted", and no refusal makes a dead letter.

## A second round

The rig is that of [slow-disks](slow-disks.md#what-was-measured), which also mends the collapse with syncs of 38 and 300 ms. Other work on the host halved the capacity in some runs, so these single runs show only large effects.

- **Overload was taken for a bulk load.** Any one period in which most calls came on deep connections gave three seconds of grace. But 300 clients that offer twice the capacity have 100 unanswered calls each after 0.35 s.
  Now the majority is of all calls since the backlog began, which needs no timer. With `--hot-share 100` at 80,000, the first three seconds had a p99 of 3,146, 1,114 and 1,180 ms, and then of 557, 254 and 262.
  Twelve clients that sent 72,000 updates in 0.8 s were still refused nothing, in seven runs.
- **The first share is the part of the requests that was served,** and at least a half. From a whole share, cuts of a tenth needed 0.35 s to get there. This was not measured by itself.

| load, where the cluster can commit about 45,000 | commits a second | p99 of commits in each second after the first, in ms |
|---|--:|---|
| 80,000 for a minute, on a busy host | 41,700 | 119 to 557, and over 250 in 14 seconds of 59. The generator's own p99 of lateness was 140. |
| … and then 15,000 | all from the second second | 39, 8, 15, 6, 59, 15 |
| 76,000 for 7 s, while the host was quiet | 48,300 | 119 to 172 |
| 70,000, and the hot leader is killed | 31,000 to 38,000 after it | 254 and 377 before, 508 in that second, and then 139 to 180 |
| 55,000 with `--impatient` | 36,000 | about 4,000, with a generator that ran 2.8 s late |
| 20,000 in fourfold bursts, two runs | all, with no refusal | 86 to 106; 221 to 508 on a busy host |

Halving the queue's 30 and 60 ms, and starting 80 requests in an iteration, could not be told from the noise.

**A library still did not retry a refusal.** That [proved wrong](stalls-are-not-overload.md). Our reason was this. Under a lasting overload, a retry only takes the place of a newer call, and makes both late. A short overload is what a retry would help with, and the queue waits that out.
What users lost by it was the gate closing for a disk, and that is mended.

**No single rule was found for bulk loads.** Two clients that overload a node for good look just like a bulk load, until it has lasted. They still get three seconds of grace.
A window on each connection would make every such load wait in its client, but it would also cap one fast client on a slow network, and never refuse it.

## Options that were not built

| option | |
|---|---|
| The latency of answers as the signal | It sees every queue, but also a slow disk or network, so it needs a baseline. With a wrong baseline the share would stay at its floor. A local queue empties, with [one exception](#wrong-guesses). |
| One share for each node | One hot shard would limit the node's fifteen others. |
| A batch inherits its get's ticket | Five libraries would have to remember keys. The factor of three does as much. |

## What is left

- **`--impatient` was not shown.** Its callers repeat each refused update for 5 s, ten times a second. Offered 42,000 and 45,000, that saturated the generator, which then ran 2 s late.
- **A disk that is the limit** shows only once its writes are queued for 200 ms. Commits' p99 will then be well over 250 ms. That is argued, and not measured.
- **The second of a failover** misses 250 ms, because clients spread their backlog over 400.
- The shares of coupled shards rise and fall together, by about a quarter, once a second. Shards then idle for a part of each cycle.
