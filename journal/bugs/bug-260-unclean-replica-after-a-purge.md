# A replica that had yet to compact served keys whose tombstones its peers had purged

**A replica of a compacted stream serves no event that is not clean to its peers' last purge, and compacts that far at once.**

## How it showed

A review of [bug 5](bug-005-tombstones-out-of-step.md) found it. All replicas had purged a tombstone, and one was then replaced. The new one got every
event from the Raft log, and served the deleted key's old value. A consumer that took its next page from another node never saw the tombstone, and kept the key.
That lasted until the new replica's own pass was due, which can take days. An old copy of a disk from before the compaction did the same.

## The cause

A replica refused reads only while it *lacked* events before the purge, on the assumption that its reader stays with it. A log that had not been found on disk
was also served before any peer had been heard, and the cache for tails was never checked.

## The fix

One rule covers every log, and both paths: until a majority has been heard, and for as long as an event is not clean to the furthest purge, the reader goes to a peer.
That purge also makes the replica's own pass due. A read waits up to a second for the peers' first answers, so a new stream is not refused.

## The tests

`compaction::a_replica_that_has_every_event_serves_none_until_it_is_clean_to_its_peers_purge` in `kore-storage`, and
`history::a_new_replica_serves_no_key_whose_tombstone_its_peers_have_purged` on real processes.

## The cost

The first events of a compacted stream's partition reach their readers up to 0.4 s later.
