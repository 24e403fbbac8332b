# Replicas purged tombstones out of step

**A replica purges a tombstone only once every replica has compacted past it. One on an old disk serves no event whose tombstone its peers may have purged.**

## How it showed

- Two nodes were away in turn, and the third then lost its disk. The survivors served 600 and 300 of 10,000 live keys, for good.
- One flipped bit in a replica that had purged ahead of its peers left a hole that neither could fill.
- A node that returned served a deleted key's old value, and then a peer's events without the tombstone, for as long as it backfilled.

## The cause

Each replica purged by its own clock. A replica that met a purged record batch gave up all its older segments at once, so a mere
absence cost a copy of the whole stream. It refused events from peers that had not compacted as far, and nothing made them compact.
And until its backfill reached the purge, it did not know that its own events were stale.

## The fix

Replicas exchange how far they are clean. One whose tombstones have come of age asks its peers to compact as far as it has, which
makes their pass due. Once all have, it waits for the tombstones' age again, so that a consumer may change replicas, and then purges.
A replica with a hole asks its peers to compact to its last purge, which also repairs the directories of earlier releases.

An old disk undoes what its replica reported. So the answers also say how far each peer has purged. A replica that has started
serves a compacted stream only once a majority has answered, and sends readers to a peer while it lacks events before that offset.
It discards nothing on a peer's word: the marks in [the record batches](../compaction.md) still decide that.

## The tests

In `cargo test -p kore-storage --test storage compaction`: `no_tombstone_is_purged_until_every_replica_has_compacted_past_it`,
`a_hole_is_filled_by_peers_that_had_yet_to_compact_as_far_as_its_log_is_purged` and
`an_old_disk_serves_no_event_whose_tombstone_its_peers_have_purged`. The older tests there have each replica purge as if it were alone.

Two of the first reproductions waited for a purge while a node was stopped, which no longer happens. They were run again with a
fixed wait in its place, and the same checks.

## The cost

Tombstones pile up while a replica is away. The agreement is in memory, so a node that restarts more often than `delete.retention.ms`
purges none. A purge may cost each peer one more pass. After a start, reads of a compacted stream go to a peer for a moment, and are
refused while no majority of its replicas runs.
