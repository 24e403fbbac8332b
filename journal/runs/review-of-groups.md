# An independent review of groups and Kafka's protocol

**Result.** The review found duplicates and false offsets with librdkafka, and a removed voter that could
win an election. All are fixed.

The reviewer wrote none of what was reviewed, but for the mends to the producer that are told of
below. All runs were on a busy machine, with the build that the tests use.

## What is promised, and what holds Kore to it

| promise | held to it by |
|---|---|
| An acknowledged position survives, reads of it are linearizable, and a new member starts there | the fault suite: `PositionLost` |
| A restart may repeat events and skips none; a group gets the log's own bytes and times | `Skipped`, `Diverged` |
| A replaced member cannot move a position, be it native or Kafka's | `Unfenced`, `TwoWinners`; the ledger |
| A position commits with its batch, so each event is taken in once | `Torn`, `ProcessedTwice`; the ledger |
| An acknowledged record stays, at the offset that was reported | `Lost`, `Diverged` |
| An idempotent producer's records come once each and in order | `AppliedTwice`, `EventOrder` |
| Java's client, franz-go and librdkafka with `murmur2_random` send a key where Kore does | `Malformed` |
| Lag comes to exactly zero | the fault suite; conformance |
| Codecs, keys, headers, nulls and timestamps, both ways; `read_committed`; rebalancing; losing a node | conformance |
| Transactions are refused, with a reason; the stock tools make, describe, reset and delete | conformance |
| Static members, one kind of member taking over from the other, limits, malformed requests, look-ups by time | their authors' tests only |
| A rebalance stops no member that it does not touch; one group's wait holds up no other; speed | likewise |

The suite resets and deletes no group. Only franz-go is a member there, with a short session and
short pauses. Its tails are too light to be referred to followers.

## Can the suite fail?

The checker's own tests plant each violation in a history. Bugs were also planted in the server, by
hand, and given 100 s of faults each:

| bug | at `1597244` | at `aad776d` |
|---|---|---|
| a batch's claim is not checked | caught | caught |
| the coordinator answers before it has saved | caught | caught |
| sequence numbers are ignored | caught | caught |
| a position's `from` is not checked | **missed** | caught |
| any Kafka member may save | **missed** | caught |

No batch ever committed late enough to need `from`, so members now send some twice. And members
that dozed for a fixed time mostly woke before they had a successor, so now they wait for one.
With neither check on a position, the ledger's test fails as nobody is fenced.

## What was found

**librdkafka appended records twice, though idempotent.** franz-go had passed half an hour of faults,
and librdkafka failed in its first 15 s. Told that a record batch is out of order, it raises its epoch
and sends again all that is unanswered, on every partition. Our first mend (`092006d`) put off only a
record batch behind one that had failed on its connection, and two of six runs still failed. Its
own log showed why: on a new connection it may send the later one first. Now every early one is put
off (`03b1961`). The same seed then passed six runs of two minutes, with no epoch raised. Three tests
that expected another code for an early record batch now expect `NOT_ENOUGH_REPLICAS` first.

**It also reported false offsets.** A retry past the ID window is acknowledged with no offset, which
was -1, and librdkafka counts up from that: 0, 1, 2. It is now so far below zero that none can be
taken for true (`092006d`). The price is that Java's `hasOffset` says yes of it. Kafka itself would give
the true offset, and to do so we would have to keep receipts for minutes.

**A voter that had left could win an election,** with a vote that an old disk forgot. `0fd2da4`
stopped waiting for a leaver once its group has arrived, as the end of any move does, and that undid
one of the mends in [old-disks.md](../old-disks.md). The model shows two leaders in a term in 13 steps,
and none if the new roster denies the leaver its votes (`1ad6294`). It never showed in a run.

**By reading,** and mended by their authors: a new producer whose first two record batches raced was
called unknown (`8c18a49`); positions were read by state not yet saved, and empty groups never went
(`e5d2328`).

**Read, with no hole found:** the fence and the seal, `1a2c4e1`, `a52e2c3`, the allocator's shelves,
spare segments, early eviction, and the mark for expired rows. One doubt stands about ceding. If the
steward's thread stalls between telling two shards of a new map, for as long as a new replica takes
to pass probation, that could be ceded to a shard with the old map, which would discard it. It would
start again empty, as a newcomer. The simulator, on 2,000 seeds, also misses a shard that adopts a
partition and does not look at the map. Real shards cede often under the suite, which now says how often.

**Unexplained.** In two runs, both started from a shell that then ended, a franz-go member's process
died without a word. Both histories were clean, but the runs count as failed. We suspect a hang-up
signal sent on account of a stopped process. It has not come again under `setsid`, and the
suite now reports how a client ended.

## A second review, of the fixes

Another reader went through the fixes above, and the tests that they had changed. All of this was
found by reading, and none of it was seen in a run.

| finding | fix |
|---|---|
| A producer that had been idle for a day was told so only on its retry, which librdkafka takes as fatal. | It is told at once (`b176963`). |
| A young producer could still be told of a gap, if its second record batch came twice while its first was in doubt. It might then append twice. | It never is (`b176963`). One that outlives its topic now times out instead. |
| Two of the changed tests were weaker than before. | One is as it was, and the other sends its record batch twice. |
| A replica with an old roster that happened to match the map could deny the only possible leader its vote. And the denial of a leaver lapsed when the next move was planned. | The rule now goes by what has committed, and not by the map (`3af9ab5`). It has no test of its own. |
| The test of trimming no longer zeroed a segment, and the simulator never ran timers in the middle of a turn. | `0903a8e` |

## Runs

The fault suite, before librdkafka and Java produced in it, and then with them:

| commit | seed, nodes, minutes | calls | saves | fenced | Kafka's events | outcome |
|---|---|--:|--:|--:|--:|---|
| `1597244` | 4, 5, 10 | 545,076 | 13,795 | 44 | 60,202 | no violation |
| `aad776d` | 1, 3, 5, on two cores | 137,312 | 8,384 | 138 | 14,376 | no violation |
| `aad776d` | 6, 5, 10 | 753,485 | 23,902 | 401 | 86,887 | no violation, but a member died |
| `03b1961` | 1, 3, 5 | 148,732 | 8,859 | 158 | 27,882 | no violation |
| `03b1961` | 16, 5, 8 | 724,612 | 20,415 | 317 | 147,017 | no violation; 936 partitions ceded |

The ledger, for ten minutes each:

| commit | payments | nodes killed, paused | members killed, paused | replaced in their sleep | fenced on waking | balances |
|---|--:|---|---|--:|--:|---|
| `1597244` | 268,024 | 99, 67 | 56, 133 | 91 | 79 | all 200 exact |
| `03b1961` | 444,255 | 100, 53 | 54, 142 | 86 | 75 | all 200 exact |

A member that was replaced and not fenced printed a new assignment, or was killed, before any fence.
The runs at `03b1961` were built just before that was rebased onto changes to the benchmark, the
build's flags and some defaults.

Conformance takes 47 s, or 75 s on two cores. It has passed all five times that it was run.
