# The leaders' side of an update

**A shard encodes its small envelopes into one run for each peer. ReadIndex rounds overlap, a hot home's time is checked beside the
Prepares, and a command that waits for a check holds up no other batch. Lingering, deferred commits and the fast path stay.**

## The problem

Planning, the coordinator, messages, Raft's bookkeeping and reads took about 27 µs of an update, and the goal was 10. **That was missed.**
An update is nine messages of the commit and two or three of Raft. Each was an effect, a derived encoding, a frame with a checksum, and an input.

The hot merchant's updates are 30% of all, so they set the 99th percentile. They waited for eight round trips, and half of two more
while a round of ReadIndex that had begun too early ended.

## How it was measured

An example, since replaced by [the meter](the-meter.md), drives three nodes' workers in one thread and simulated time. A message or a flush takes one
*hop*, and answers to clients take none. Hops are exact. Its times varied by a quarter on our shared machine, so we counted
instructions with Cachegrind: a run of `48 1 25`, divided by its 50,000 updates, applying included. Builds had no link-time optimisation.

## What changed

| change | its gain by itself |
|---|---|
| Runs of envelopes, with a fixed header and layouts that are read in place; cheaper lookups of the last entry and of routes | 191,000 instructions to 175,000. That is net of the next two, which add messages. |
| A round of ReadIndex begins once the last is half a round trip old | A usual update's hops: 12.2 to 11.5 |
| A remote coordinator sends home a *Begun* with its Prepares | A hot update's hops: 17.7 to 14.0, with the row above |
| An append, an acknowledgement, a sync or a first vote does not have its group processed | Not measured by itself |
| Commands overtake one that waits for a check | Not measured under load. A retry's Prepare, or a single put, held up its whole group for a round trip. |
| A busy group forgets records at every tick | Within the noise. It keeps about a tenth as many. |
| Each thread keeps the small blocks that it has freed | In one pair of profiles at 80,000 a second, the allocator's part of the shards fell from 5.5 µs to 2.8, and all their own code from 55.8 to 54.1. |

Such a cache was [once deleted](one-machine.md), when 2% could not be told from noise. It is about 2% again, and is shown only by the profile.

In that profile the functions of `node`, `commit`, `raft` and `time` took 11.7 µs, and 9.0 with 12 groups. Copies, the allocator and reference
counts took 7.6 more, which they share with the state machine and the clients' protocol.

A usual update now waits for six round trips under load, and a quarter of one for its round to begin. A hot one waits for seven: its Decide
goes to home and back. With messages that take ten hops, the example gave 6.2 and 7.2, counting the client's two. **So a hot update misses the target of six.**

These runs of three real nodes on 16 cores have other changes of the same day too. Each was 4 s after 3, on tmpfs, and verified.

| | before | after |
|---|---|---|
| 512 groups at 30,000 a second, alternately with `7e9ce451`: the nodes' µs | 276, 264, 255 | 195, 198, 217 |
| the same: p50 / p99 in ms | 9.1 / 22, 11.6 / 102, 7.9 / 15 | 6.6 / 13, 6.8 / 14, 7.2 / 51 |
| 500 a second, with 10 and with 20 ms added to a round trip: p50 | | 51, 101: five round trips |
| 40,000 a second with 5 ms added, against `f7323e55`: p50 / p99 | 47 / 107 | 40 / 50; 92 / 267 on a busier machine |

Other runs with a delay under load met an overloaded machine. Some failed updates, before and after, so they give no slope.

### Why a Begun is enough

The rule is that a quorum checks home's time after the batch has arrived. The batch has arrived once its coordinator has it. A session numbers its
attempts in order, so one Begun covers all before it, and home keeps a few for each coordinator. A Decide that none covers waits for a round, as before.

## What was to be deleted, and stays

The switches are in `a1b91c5b`, on `keep/commit-switches`.

| | instructions | seconds, in three runs of `48 1 60` | with 512 groups |
|---|--:|--:|--:|
| with all three | 152,000 | 3.7, 4.4, 3.6 | 11.9, 9.8, 11.3 |
| no command lingers | 157,000 | 3.8, 3.3, 4.1 | 11.7, 9.5, 9.6 |
| followers apply at once | 155,000 | 4.2, 3.7, 5.0 | 11.3, 10.3, 11.7 |
| no fast path | 186,000 | 4.3, 4.8, 5.8 | 13.6, 13.2, 14.3 |

Lingering gains little here, where packets and flushes are free. On a wide cluster each entry that it saves is four packets.

## Argued, and not built

- **One envelope for each pair of shards.** With six shards a node and iterations of 250 µs, a pair has under two messages at 250,000 a second. So runs are by node.
- **One check for all of a shard's groups.** Each group's term is on the follower's shard for that group, so it would save only the headers.
- **A watermark in place of Acks.** A participant could report the position below which it has no intent. That saves about 1 µs, but a lost
  Resolve would no longer reveal a torn batch.
- **Planning from the wire's bytes.** It might save 2 µs, for a second planner and a second check of limits. Stored fingerprints are of another encoding anyway.

## Wrong guesses

- We took a slow batch in a leadership transfer for a lost message. The test had taken an overtaken refusal for the last answer.
- We expected Raft to be most of the cost. Its library is under 1 µs. Most is the first touch of a group's or a batch's memory in each iteration.
