# A deleted key came back once compaction was turned off

**The map remembers that a stream was compacted, and its replicas go on allowing for their peers' purges.**

## How it showed

A review of [bug 260](bug-260-unclean-replica-after-a-purge.md) found it. All replicas had purged a tombstone, and the stream's compaction was turned off. A new
replica then served the deleted key's old value, and a consumer that went on at a peer kept the key. An old copy of a disk could do the same.

## The cause

Replicas exchanged how far they had purged, and checked reads against that, only while the stream's settings had compaction.

## The fix

From cluster version 3, turning compaction off leaves the mark `kore.was.compacted` among the stream's stored settings, which needs no new layout of the map. Such a
stream purges nothing more, but keeps the exchange and the check. Checking every stream would have delayed the first events of all.

## The test

`history::a_new_replica_serves_no_key_whose_tombstone_was_purged_before_compaction_was_turned_off`, on real processes.

## The cost

Such a stream keeps the costs of bugs 260 and 264. A replica that is not clean cannot compact, so it asks a peer for those events until they expire.

**Review.** A stream whose compaction was turned off before cluster version 3 had no mark: that is [bug 268](bug-268-compaction-off-before-the-upgrade.md). An old disk whose
map predates the compaction serves no reader by that map, because probation counts no response from a newer one. The test is
`history::an_old_disk_whose_map_predates_compaction_serves_no_purged_key`.
