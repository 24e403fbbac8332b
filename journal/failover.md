# Failing over under load

**Decision.** A failure detector for each node triggers elections at once, and nodes tell clients of new
leaders unasked.

## The problem

At 70,000 updates a second, `27c568e` paused writes for 159 ms when the hot leader was killed and
676 ms when it was frozen. Updates that touched nothing of that node's took up to 187 and 541 ms to
reach consumers, against a limit of 100. With a real table a kill paused writes for 450 ms, as the
kernel frees a process's memory before it closes its sockets.

We had blamed the bystanders' wait on the backlog. That was one cause of five, and the last to matter.

## What delayed them

They were found one at a time, by noting for each tenth of a second where the slowest bystander spent
its time, and for each shard its rounds, jobs and letters.

1. **The pause was long, so the backlog was large.** A node is now *hailed* when its heartbeat is
   20 ms overdue, and given up 80 ms later (`fe591f2`). This also bounds a kill, whatever the size of
   the process. Followers canvass together and defer to the better rival, where they took turns
   50 ms apart, and coordinators repeat their letters as soon as there is a winner.
2. **2,500 clients asked who leads, at one instant and several times.** After a kill the generator
   ran 49 ms late. Now a node puts the *news* ahead of its next answer on each connection, which costs
   no write and no wake-up. In the second around a freeze the nodes were then asked 11 times.
3. **One survivor got all the lost leaders.** Replicas are listed in rotation, so the next in line
   was always the same node. It had three times the other's jobs, and its shards were 85 to 100% busy
   beside the other's 60%. The order of succession now differs from group to group (`f0ee3c6`).
4. **Letters for healthy partitions went to the frozen node.** Some bystanders took 115 to 130 ms
   though their gets took 3 and no shard was busy. An intent had asked its healthy home about a batch
   that waited for the frozen node. Home rightly said nothing, and the asker took that for a wrong
   route. Such an inquiry now changes no route (`bd9bafc`).
5. **The backlog came all at once.** On the news, a client with several calls waiting spreads them
   over twice their age, and 400 ms at most (`a473ec7`).

## Measured

Single runs of 2 to 5 s on one 32-core VM, whose capacity was about 100,000 a second. Times are in ms.
Those marked * had two million records preloaded. All were verified, and no update failed.

| build | rate | fault | write pause | bystanders | slowest update |
|---|--:|---|--:|--:|--:|
| `27c568e` | 70,000 | kill | 159 | 187 | 313 |
| | | freeze | 676 | 541 | 1,277 |
| with 1 and most of 2 | 70,000 | kill | 150 | 125 | 246 |
| | | freeze | 180 | 77 | 411 |
| with 1 and 2 | 70,000 | kill | 88 | 37 | 219 |
| | | kill* | 212 | 221 | 572 |
| | | cut off | 205 | 122 | 440 |
| | 80,000 | freeze, two runs | 201; 274 | 180; 239 | 540; 618 |
| and 3 | 80,000 | freeze | 229 | 130 | 410 |
| and 4 and 5, as in `a473ec7` | 80,000 | kill* | 84 | 93 | 521 |
| | | freeze | 224 | 37 | 786 |
| | | cut off | 214 | 63 | 810 |
| `43798f2`, with other gains in speed | 80,000 | kill* | 70 | 35 | 503 |
| | | freeze* | 248 | 51 | 776 |

There were 1.002 to 1.04 attempts for each commit, and exactly the 171 elections that were needed.

## What was tried and dropped

Neither was committed.

| idea | result |
|---|---|
| Start 24 jobs in a turn, not 128. | Bystanders took 313 ms against 239. |
| Spread every backlog over three or four times its age. | It took the bystanders of the drain from 90 ms to 47, and the slowest update from 410 to 1,419. What was kept is milder, and spares a client with one call. |

Spreading is a trade: the updates that a failure holds up wait nearly twice as long, so that the
others need not.

## Why a busy node is not taken for stopped

A shorter timeout for each group was the obvious way, but a long turn or a slow sync would trip it.
To lose its leaders early, a node's steward must fail to answer, which needs no disk and no shard. The
group's leader must have been silent for over 100 ms as well, and a majority must think both. A node
that turns out to have only hiccuped gets the old 600 ms for the next half minute. Stories in
`sim/tests/sim/silence.rs` hold this. No long run at capacity was made for it here.

## Handing over

A handover dropped whatever was in flight, and left it to timers of 100 and 200 ms. A leader now names
its heir, holds what arrives, and applies and answers its log before Raft is told. It gives the lead
back only to a replica that has all that was applied 50 ms ago.

Some batches still took 240 ms, and the simulator showed why. A Prepare that the old leader passed on
could arrive after its own abort, and the batch's retry then lost to it until a routine inquiry. A
conflict now asks at once about intents of its home's earlier terms (`107f978`).

| rolling restart | rate | 99th percentile | slowest | write pause |
|---|--:|--:|--:|--:|
| before, as reported from full-length runs | half of capacity | about 1,000 | | 100-280 |
| `fe591f2`, 14 s | 50,000 | 34 | 110 | 56 |
| the same, 20 s, 500,000 records | 50,000 | 35 | 284 | 99 |
| `a473ec7`, 16 s, 500,000 records | 55,000 | 46 | 252 | 128 |
| with the two changes below, 14 s, 500,000 records | 55,000 | 31 | 86 | 56 |

The slowest had come when the process exited. A stopping node now lingers for 500 ms and not 200, so
that nearly every client has had the news, and leaders stop resting their roll calls on it alone.

**This misses the aim of 20 ms.** The late updates are spread over the seconds in which a node is
starting, catching up on the disk that all three share, or getting its leaders back. They were not
looked into further.

## What is left

- A consumer of the failed node's own partitions waits 400 ms if it froze, and 1.1 s if it was cut off,
  since it then leads on until Raft's own check.
- Of a quiet partition's election, only its replicas hear at once. See below.
- A gRPC pipeline carries no news.
- A get that meets a roll call to a follower that has just stopped waits up to 20 ms.

## On a wide cluster

**A busy partition's new leader tells every node**, and they tell their coordinators and clients
(`11f345d`). Before, only its replicas heard. In `sim/tests/sim/wide_failover.rs` a batch whose participant's
leader is killed then waited for a 100 ms timer in ten seeds of ten, and now does in none.

We wanted to tell only the nodes that had lately sent to the partition. But only the old leader knew
them, and to a partition under load nearly all do. So the test is whether its log has grown by three
entries in the last second or two. An election then costs one small message for each node, and an idle
cluster sends none. A partition that is only read counts as quiet.

On ten VMs, killing a node raised p99 to 180 ms for one second, from about 115. In an earlier run it had
been 328, from about 140, but other changes came between ([slow-nodes.md](slow-nodes.md)). Bystanders
were not measured apart, nor was a cluster of forty.

## With shared Raft groups

Bystanders had come to wait 105 ms for a kill and 300 for a freeze. We logged where each slow one spent its time, and profiled the half second after the fault.

1. **A killed node's neighbours heard of it last.** Linux closes a dead process's files from the highest descriptor down, and 2,500 clients' sockets came first. A duplicate with a high number moved the elections from 49-66 ms after the kill to 10-22.
2. **Every client fetched the whole map after a kill,** though it had been told of the new leaders. Leader updates now cancel that refresh.
3. **A tail merged its subscriptions on a healthy node** when the lost partitions arrived, if it had four there. We inferred this from when the events paused, and a unit test shows the merge.
4. **Readers could be redirected to the frozen node,** if the backlog made a partition hot. This was found by reading.

The last three are changed in the Rust library only. These runs had 55,000 updates a second on 16 cores of a busy VM, 100,000 records, and data in memory. Times are in ms, and all were verified.

| build | kill: write pause | bystanders | freeze: write pause | bystanders |
|---|---|---|---|---|
| before, at 60,000 a second | 105, 97 | 109, 137 | 258, 185, 184 | 352, 92, 191 |
| before | 83 | 107 | 190 | 73 |
| 2 and 3 | 94, 80, 111 | 64, 71, 104 | 205, 191, 185 | 140, 76, 63 |
| **1, 2 and 3** | 48, 89, 78 | 55, 85, 88 | | |
| 2, 3, and a tail that looks for leaders after 150 ms | 88 | 55 | 244 | 194 |
| the same, with every backlog spread over eight times its age | 111 | 123 | 245 | 267 |
| the same, with no first redial | 83 | 31 | | |
| 2, 3, that spread up to 800 ms, and no first redial | 67, 83, 100 | 37, 54, 43 | 190, 214, 249 | 60, 86, 192 |

**The goal of 60 ms is still missed in most runs.** What remains is the backlog: for 300 ms the survivors' shards and the generator are full, and the busiest healthy partition queues behind itself.
The last row meets the goal for a kill, but that second's p99 rose from 127-180 ms to 360-508, and a broken connection to a live node would wait 100 ms. So it was not kept.

We first blamed the window for late votes, and excused votes that had waited for an election. The window shrank in none of the logged runs, so that was dropped too.
