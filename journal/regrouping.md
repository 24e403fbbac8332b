# A restore that changes the number of Raft groups

**The restore settles every batch in flight by ordinary log entries, brings all groups to one time by a Leap, and then moves each row, request ID and offset with its partition.**

## The problem

An upgraded cluster keeps a Raft group for each of its 512 partitions, and so misses what [shared groups](raft-groups.md) save. A plain restore copies each group's
state, and leaves its intents to the usual recovery. That cannot work across layouts: an attempt names its home group, a record names its participants and their
positions, and one batch could have two intents in a merged group.

## Options

| option | verdict |
|---|---|
| Export and import through the API | It loses versions, offsets and request IDs. |
| Rename the groups in intents, locks and records | Argued. Two sub-batches would have to be joined or split, and home could become its own participant. Those are new rules of the commit. |
| Demand a backup with nothing in flight | It needs every writer stopped, and a disaster gives no such choice. |
| **Settle first, by the commands that leaders would log** | Chosen. It adds no rule. |

A receipt has offsets from several groups, so settling needs all of them at once, and a cluster's states need not fit on one machine. So the first pass keeps
only each group's intents, its records and the rows that those write. It yields a few entries for each group, which the second pass applies to the whole state.

## What does not hash to its partition

| state | how it moves |
|---|---|
| start offsets | By their stream partition, under a new key. |
| consumer groups | By the name in the row, to new slots. One that finds no slot becomes dormant. |
| their owners and offsets | By the name at the start of the key. |
| chosen IDs of an upgraded cluster | Their group had one partition, which is now written into the digest. |
| the tier's lists | They are dropped, as in any restore. |

Any other row that hashes outside its group fails the restore, so a new internal table cannot be lost unnoticed.

## Versions and time

Rows keep their versions, because clients and change streams hold them. So a merged group has rows of one version, and the index of expiries told rows apart by that.
It now goes by version and expiry, and the restore adds a millisecond to the second of two rows that share both.

Late rows, delayed deletions and unconfirmed lifetimes are ranges of versions. Each is widened to cover all the sources, which can keep a row longer or in doubt for longer,
and never ends one early. A stop in doubt has no safe side: a row from before it would outlive its TTL, or one from after it would end early. Such a backup is refused.

The first plan also refused groups whose logs had seen different leaps. But an idle group may lag for good, so each gets the Leap that its next leader would log.
