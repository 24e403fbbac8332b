# What ends a gap that no replica can fill?

**An operator accepts it, and the partition logs the range. Nothing is stored in its place and nothing is deleted. The status and backups pass it, and readers still get an error. The acceptance ends when the leader can read the events again.**

## The problem

One lost event kept the status unhealthy and failed every full backup, until a trim deleted all earlier events too ([bug 2212](bugs/bug-2212-clearing-a-gap-deletes-earlier-events.md)).

## Options

| option | result |
|---|---|
| The status passes any gap | Not built. It would hide a loss, and backups would still fail. |
| The leader fills the gap with an empty record batch, as compaction does | Tried in the tier's test rig. The leader uploaded that batch, and a replica that came back with the real events deleted them in favour of the object. A ledger's reader would also skip the gap with no error. |
| An operator logs the range, and the hole stays a hole | Chosen. |

## How it works

- **The order** is a put of two offsets to `$start_offsets`, where a trim puts one. So it has a trim's right and audit, and is admitted on a full disk. The ranges are rows of a hidden table, which checkpoints, snapshots and backups carry.
- **A replica** leaves accepted ranges out of its missing events. It cuts its holes at their edges, because a backfill stops at the first event that no peer has, and a new replica would never get the events after a gap.
- **A backup** asks every replica for the events first. It passes a range only if none has them and most say that the gap is accepted, since a replica that lags may not know that the acceptance has ended.
  The manifest lists the gaps. An incremental backup copies the stream partition anew if its base has a gap that the cluster no longer has.
- **A restore** accepts its base's gaps itself. The state at the cut is not enough: the operator may have accepted a gap while the backup waited, or the events may have returned between the base and the restore point.

## Why an acceptance ends

If it lasted, events that had returned could be lost a second time with no alert, and a move could drop their only copy. So the leader reads what it holds of an accepted range, and logs `Regain` for what it could read.
It reads, and does not go by its list of segments, because a restart forgets damage until the next read. The same rule undoes the acceptance of a range that was no gap.

An object that is put back in the tier counts once the leader has read it back. At first only the leader's disk counted, which was [bug 6001](bugs/bug-6001-returned-object-stays-excused.md).

Between the return and the leader's entry, [a move waits for those events](bugs/bug-9016-move-passes-returned-events.md) too.

## Compacted streams

Compaction stopped at the first hole. With a healthy status, such a stream would have grown unnoticed.

The first idea was to let one pass step over the gap. It is unsound, by this argument: the gap may hold a tombstone for an earlier key. The earlier segment would claim to be clean past the gap, the tombstone could return and be purged, and the deleted key would be back.
So each run of events between gaps is compacted by itself, and no tombstone after a gap is purged. That removes only events that a later one replaces, which is safe in any mixture of replicas.

## What a second reader tried

Two gaps were made in the files of three nodes of cluster version 7, and accepted after the upgrade. Then a node joined, another was drained, and a backup was restored to one node.
Every read returned the right event, or failed exactly at the gaps. An incremental backup kept the lost events that its base had. Retention passed the gaps.
With compaction switched on, events after the last gap were compacted, and each key kept its last one.
