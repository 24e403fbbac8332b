# One rule for time

**A lifetime ages only by time that a monotonic clock has measured since its request arrived. A user's key also ages by a stop of all
machines that is believed. Time that may have passed, and does not count, is a doubt: the key stays, and is not shown. A leader's time is
checked beside a batch's Prepares, and not before each entry.** [`kore-time`](../crates/core/time/src/lib.rs) states the rule in five steps.

## The problem

Ten known issues were about time, and each earlier fix had added a special case. Every entry waited for a ReadIndex round, which was two of an
update's seven round trips. A stop of over 30 s needed an operator, and a shorter one was believed from any clocks, which could end a key early.

The fault behind most of them was the default. A lifetime was taken to be right unless some node *reported* a pause, and a node that died first reported
nothing. Now a lifetime is unconfirmed until a majority has agreed with its time, and until then ages only by what a replica has measured.

## Options

Only the last was built. The rest are argued.

| option | why not |
|---|---|
| A stopwatch in each log, and no check. | A woken leader shows expired keys, and dates events early. An idle log must tick. Keys are late whenever all of a partition's replicas are down. |
| A follower refuses a stale entry. | Raft cannot take an entry back within a term, and entries that catch a follower up are old too. |
| Two clocks in each entry, and rows by the stopwatch. | A leap would move no row. But each expiry that is shown needs converting, and rows in doubt still need their ranges. |
| The later monotonic clock always wins. | It needs no rule for copies. But one clock that NTP slews fast would take all the rest along. |
| Confirm only once every node has agreed. | It needs no disputed leaps. But with one node down nothing is confirmed, so one pause would put every key in doubt. |
| Cluster time by the median, sums of its leaps, and a Confirm in each log. | Chosen. |

A Prepare starts no lifetime, so it needs no check unless its vote depends on a TTL or a request ID. The main job's do not. Batches on one partition,
and those of a remote coordinator, still wait for a round. So does a Prepare that reads a row with a TTL.

## Figures

`kore bench orders --local 3 --rate 200 --preload 0 --duration 8s`, with data in memory, on a 32-core machine that other work had overloaded. Each build ran twice, in turn.

| build | median at 10 ms of delay | at 30 ms | growth for each 1 ms |
|---|--:|--:|--:|
| `7e9ce451` | 76.9, 76.8 ms | 225, 227 ms | 7.4, 7.5 ms |
| this rule | 56.3, 56.6 ms | 156, 158 ms | 5.0, 5.1 ms |

**The code is not much smaller, which was a goal.** The ten files for time had 2,577 lines, or 2,225 without their tests. When the rule landed, the crate had 1,516,
and its wiring, the shared types and the ages of events had 889 more. Old logs must replay, so the ranges of late rows, the bits in versions and `Retime`
had to stay, and keeping every promise for a paused minority needs three kinds of evidence from followers.

## What it costs

- Each burst of writes is followed by one more small entry, the Confirm. A busy log has five a second, which share entries with other commands.
- Without synchronised clocks: if no replica has measured an outage, and one of the quorum has rebooted, the keys of the last second before it are late by the outage, and wait meanwhile. They were exact before, and
  could be early. Nothing tells that outage from a pause of the whole quorum.
- Without synchronised clocks, even a stop of a second is in doubt.
- A leap rewrites the partition's request IDs, and the rows that it moves.

## An expiry that moved

As first built, a new leader moved every unconfirmed key by the time that no replica had measured. The model and the simulator passed. The check of promises failed on its
first run (seed 4102): after an ordinary power cut of all machines, one version of a key showed two expiries, 668 ms apart. The fault suite's timers failed in two of three parts, by 131 ms and 7.2 s.
The simulator had not objected because its oracle had been widened for just this.

"Paused, then stamped" and "stamped, then off" read the same to replicas that have rebooted. So with one stored expiry, a key cannot both keep it and never end early.

| option | what it costs | |
|---|---|---|
| Move the key, and let the checks allow it. | Every power cut changes expiries that callers have seen. | Refused: it weakens a promise in a common case. |
| Do not move it, if the clocks are synchronised and no replica knows of a pause. | A quorum that is paused with its clocks, and loses power within 0.3 s of waking, ends a key early. In the last release it was enough that the leader did. | It stood for a while, as bug 162. |
| The same, for moves of under a second only. | A longer outage of a majority still moves expiries. | Argued, not built. |
| Keep the expiry that is shown, and delay only the deletion. Requests wait in between. | Every read and change event must know the row's delay. | [Chosen](delayed-deletions.md). |

Request IDs, producers' rows and events still move in every case, as nobody is shown their ends.

## Wrong guesses

- *A new leader in a doubt may follow a second stop, so its keys are late by the spread of the clocks.* One wrong clock then held keys up after every failover. Nodes now say at which time they last stopped.
- *A heartbeat that agrees with our time confirms it.* A woken node first reads heartbeats from the middle of its pause. It agreed with one, and then took the rest of its pause for a dispute.
- *One Confirm at a time is enough.* A key could then stay unconfirmed for 1.6 s, and a power cut one second after its put made it late.
- *The last round's answers are there when the leader settles.* The next round had cleared them, so the leader's own clock passed for a quorum. A trace showed this, and no test did.
- *`--after-pause` can go.* It is the only way to say that a pause of all machines was time. It is now a disputed leap.
- *A slew is harmless.* Forward, it ends a key early by a thousandth of its TTL. Cluster time is now set forward in steps, which age nothing.
- *Any two majorities share a node.* Nodes vote among their neighbours. Three of seven that were paused together were each other's majority, and stayed 2 s behind for good. An event then aged
  by those 2 s when its leader changed. Now no vote ends before a time that another majority has agreed on. The price is that fast monotonic clocks on most of one node's neighbours
  pull the whole cluster. Two majorities that cannot hear each other need [companions](bugs/bug-650-two-majorities-with-two-times.md).

## Attacks that failed

On three real processes, no shown expiry moved when each node in turn was frozen, killed or rebooted just after some puts. With trusted clocks, none moved in three power cuts of 12 s or in a restore,
and the next event's time was within its request. An earlier release's event, with a retention of 40 s, outlived a stop of 45 s and the upgrade, and went after 43 s of running.
