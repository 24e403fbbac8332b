# Tiered history

**Decision. A partition's leader cuts objects from its events, names each by its offsets and its checksum, and has the
partition's own log list it. Each replica relies on an object only once it has seen it. An object is deleted only if it is unlisted and can never be listed.**
[The manual](../docs/tiered-history.md) says how it is used.

## The problem

Seven days of the main job are 136 TB over three replicas, and a replacement copies all of its share.

A first tier was built at `301256f0`, and never released. A review of it left three faults open:

- A leader whose own log start offset was ahead made that the partition's, if no object was listed. So events that other replicas rightly kept were deleted everywhere.
- A new replica trusted the list without seeing the objects. If the nodes' directories were not really shared, replacing nodes left one copy.
- A hole in the leader's events stopped its uploads, so the disks kept all later events.

This is a port of that work. The format, the reader and the cache are the same. The alternatives below were argued against, not built.

## Where the list lives

| option | why not, or why |
|---|---|
| A separate metadata topic, as in Kafka | It must be reconciled with the partition's log by leader epochs, and is replayed from its start. |
| A manifest in the store | It is overwritten, so a deposed leader needs a conditional write, and nothing can be listed while the store is away. |
| The cluster map | It is sent whole to every client. |
| **Rows of the partition's own state** | Checkpoints and snapshots carry them with no new code, and a history that `recover` loses takes its list with it. |

The node's copy of the list was first a view of its own, beside the event store. It is now inside the event store. So holes, look-ups by time,
retention and a backup's hold each have one rule for segments and objects.

## What an object is

Segments end in other places on each replica, and a quiet partition's stays open for most of a day. So the leader reads record batches,
until a size or a span of commit times. Those are the same on every replica. A new leader therefore cuts the same full object under the same name, and any
replica can make a lost object again while it has the events.

## The list may have gaps

The first list had to be consecutive. That one rule caused two of the three faults: a leader that lacked the next event had either to wait or to delete it everywhere.

| option | why not, or why |
|---|---|
| Move the leadership to a replica that has the events | No replica may have them. |
| Skip a range once every peer has said that it lacks it | It needs all peers to answer, and is wrong if one returns with the events. |
| **List any object that overlaps no other** | The leader uploads the first range that it holds and the list lacks. It need not know whether a hole will ever be filled. |

Deleting stays safe. An object is unlisted only once the start offset has reached its end, and none that begins before the start offset is listed.
So an object that the list refuses now is refused for ever, and any leader, however old, may delete it. This needs no lease, no fencing in the store and no delay.

Two things can still move a list backwards, and each has a rule.

- **A new epoch** reuses offsets. An object's name has its epoch's first term. A leader leaves those of a later epoch alone, and keeps those of an earlier one until they
  expire, since an operator may go back to that history. A command is proposed only in the term in which its events were read.
- **`recover` may go on from a survivor's checkpoint alone.** So a replica neither deletes a segment nor counts as whole before its own checkpoint lists the objects. A checkpoint is due at once for that.

## Seeing the objects

Each replica asks the store for an object when it is listed, and again just before it deletes a segment. After a start or a snapshot it lists the directory instead.
Until then the events count as missing, so no move finishes on the list's word. An object that is absent becomes an ordinary hole, which is backfilled or reported as a gap.

That last step is dangerous: an unmounted volume would make the whole history a gap, and the runbook for a gap says to trim it. So the store has a marker, whose name is in the map.
An absence counts only if the marker is still there afterwards.

## Retention

The first tier had trims and a barrier of its own, because retention then went by each node's map. Retention now plans, [has the map confirmed](member-is-its-disk.md), and only then deletes.
Objects are part of that plan, with the same event ages. Carrying it out gives the leader a command that unlists them. Its offset comes from the objects alone, and never from the leader's log start offset.

## Backups

A backup that only named the tier's objects would be small, but the original's retention would delete them from under it.
So a backup copies the events, and its hold keeps expired objects until it has. A restore writes new objects in a directory of its own.

## Wrong guesses

- That a node which is replaced during an outage of the store can become whole. The first tier's fault scenario required that, which is to trust the list unseen, and it failed here.
  It now requires that the node has everything else during the outage, and is whole after it.
- That `s3s-fs` could serve a replay. It hashes the whole object for every read of a range, so the test server answers those reads itself.
- That reading ahead can only help. Against a slow server, readers' own requests queued behind it. So [a window](bugs/bug-2202-read-ahead-jams-a-slow-link.md) limits it.
- That one listing after each expiry leaves no garbage. The simulator showed uploads that arrive after it. They go at the next hourly listing.

## Attacks

| attack | result | now |
|---|---|---|
| One byte of an object is changed while the disks still have its events. | Every replica deleted its copy, because the size was right. | Each replica reads an object back before it deletes a segment. That is three reads of each byte, whose cost was not measured. |
| A copy of the disks runs out of the original's reach, and drops a stream. | It deleted the original's objects. | [Signs of life](../crates/io/server/src/tier/copies.rs) stop all deleting while both run. A token of ownership was rejected, since the copy may take it first. |
| One backup is restored twice with the same arguments, before either cluster starts. | Both got one directory. | The second restore of a node is refused. |
| `recover` goes on from a control replica that never heard of the tier. | No loss. The newest map of any survivor is put back, and a node that has deleted a segment has a map with the tier. | A test. |
| A node is killed during an upload to a directory. | Its temporary file outlived retention and a drop, because the store's library hides it. | It goes with the objects around it. |
| A trim during a backup's slow read of the tier, with and without a node killed. | All four backups restored every event. | |
| Twelve clusters run a test on one core. | One waited a minute in vain for its uploads. Slow writes make an object of each batch, and a backlog takes a commit for each object. | [A late object takes a day of events](bugs/bug-2205-backlog-of-tiny-objects.md). |
| A trim of one partition of a shared Raft group. | No loss. | A test. |

## Not done

- The tier is set for a cluster, and not for each stream.
- Objects are not compressed, or [merged](bugs/bug-2214-list-of-objects-grows.md).
- After a recovery, an object that only the lost history listed is [not adopted](bugs/bug-2211-gap-beside-an-unlisted-object.md).
