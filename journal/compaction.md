# Compacted streams

**Decision.** Each replica compacts on its own. A compacted record batch still covers a range of offsets, and says
in its header how far it is clean and whether it lost a tombstone. A log that finds itself with events that are
not clean to its last lost tombstone discards them, and backfills them.

Replicas have since come to [agree before they purge](bugs/bug-005-tombstones-out-of-step.md), and the marks remain for old disks.

The options below were argued, and only the chosen one was built.

## The problem

Every stateful Kafka Streams application, and distributed Connect, creates compacted topics, and failed at start.
Kore's event store assumed that offsets are dense: a missing offset is a hole, and is backfilled from a peer.

## Gaps that are not holes

Kafka's format lets a record batch have fewer records than offsets, or none. So a compacted record batch ends with
its last event, and begins where the one before it ended. The ranges stay dense, and holes, the index, the scrub
and salvage needed no change. Kafka's clients skip the gaps by themselves. A peer's record batch may now straddle
the edge of a hole, so backfill clips it.

## Replicas that agree

Removing an event that a later one replaces is safe in any mixture of replicas' events. Removing a tombstone is
not. Suppose that a replica has `k=1` at offset 5, is away for two days, and backfills offsets 10 to 100 from a
peer that has meanwhile purged the tombstone at 50. It has `k=1` for ever, and serves it once it leads. Kafka has
this flaw. In Kore the same mixture also arises from a damaged segment, and from a disk that is put back.

| option | |
|---|---|
| Never purge tombstones | Always right. But a store whose keys come and go grows for ever. |
| Keep the topic in a table | Rows are in memory, and a changelog may be larger. |
| Compact at points in the Raft log, so that replicas have the same bytes | A replica that installs a snapshot, or loses a segment, still mixes events from before and after such a point. |
| Purge only when every replica has compacted past the tombstone, as Redpanda does | It needs a new exchange between replicas, and a disk that is put back undoes what its replica reported. |
| **Mark each record batch, and discard what is stale** | No coordination. The marks travel with the bytes, through backfill, remote reads and backups. |

The marks use the three fields for a producer, which a stored record batch does not have. They are negative, so no
client reads them. The price is that a replica which missed a purged tombstone fetches that partition's older
events again, and that each pass rewrites even the segments in which nothing changes, as Kafka's cleaner does.

A tombstone's age counts from when its replica removed the events before it, and not from its commit. Otherwise one
pass could remove both a value and its old tombstone, a moment after a consumer had read the value.

## Backups

A backup ends each stream at its cut, and copies the events afterwards. If a later event had meanwhile replaced one
of them, the backup would have neither. So for an hour after a cut, a replica does not compact past it, and it
never gives a backup a record batch that is clean past the cut. A backup that is too slow fails, and says so.

The base of an incremental backup is another source of stale events. A copy that meets a purged record batch after
stale ones starts again from the first offset, without the base.

## What the tests found

- The first version quarantined stale segments, and went on serving the same events from memory. The first run of
  the test with three stores showed a deleted key coming back.
- The native consumer and the HTTP API found their next offset by counting events.
- A truncation after `trust-disk` can fall inside a merged record batch, which would then have hidden the new
  events at those offsets. We found that by reading, and a read now clips it.

## What is still weak

- If `trust-disk` loses a key's latest event, the earlier ones may already be gone.
- One thread compacts all of a node's partitions. Its rate has not been measured.
