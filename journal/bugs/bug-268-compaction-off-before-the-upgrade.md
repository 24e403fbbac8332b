# A deleted key came back if compaction was turned off before the upgrade

**A node that finds a purge in the files of a stream that the map does not know as once compacted has the map mark it.**

## How it showed

It is [bug 265](bug-265-compaction-turned-off.md) at cluster version 2. A new replica served a deleted key's old value, and its peers no longer had the tombstone.

## The cause

The map adds its mark only from cluster version 3, because all its replicas must apply a change alike. Nothing marked the streams whose compaction was already off.

## The fix

Each node looks once a second, and adds the mark by an ordinary change of the stream's settings, which every release can apply. To count every older stream as once
compacted would have delayed the first reads of all.

## The test

`history::a_new_replica_serves_no_purged_key_though_compaction_was_turned_off_at_version_2`, on real processes.

## The cost

Such a stream's revision rises once. Before cluster version 3, its mark comes up to a second after the change, or after the first start of this release.
