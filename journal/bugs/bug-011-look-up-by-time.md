# A look-up by time in a compacted stream gave earlier events

**A look-up by time passes over record batches that have no events.**

A backfill clips a peer's compacted record batch to the hole, and the part keeps the commit time of the whole. If that part has no
events, the replica's own earlier events follow it. The search stopped there, and so a tail from a time began up to an hour early.

The search now goes on to the first record batch that has events. It no longer assumes that times only rise from one segment to the
next, so it walks the list of segments in memory instead of bisecting it.

The test is `compaction::a_look_up_by_time_gives_no_earlier_event_after_a_backfill`, in `kore-storage`. There is no other cost.
