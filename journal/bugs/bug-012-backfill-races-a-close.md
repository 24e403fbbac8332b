# A backfill that raced the closing of a segment panicked

**A segment is checked again, under the lock that a backfill takes, before its closed or compacted form enters the list.**

Closing a segment relied on `file_lock` to keep it intact. But a backfill that meets a purged record batch quarantines stale segments
without that lock, and then writes others at their offsets. The closed segment was then put on top of those, and the node stopped with
"intact segments must not overlap". The end of a pass of compaction had the same gap.

Both now look again under `write_lock`. A segment that is no longer intact is quarantined under its new name, and so is deleted once
it has been replaced.

The test is `compaction::a_backfill_may_replace_a_stale_segment_while_that_is_being_closed`, in `kore-storage`. The fix costs nothing.
