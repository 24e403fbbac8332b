# A new replica could be left with a hole that no peer could explain

**Events that a replica skips count as missing until its start offset is saved.**

**Found by** earlier work on moves, which left no record of how.

**How it showed.** The store reported no missing events before it had saved its start offset. So a move could end, and a restart then make the deleted events a hole again.

**Cause.** The replica passed for whole as soon as it had raised its start offset in memory.

**Fix.** It counts those events as missing until the `floor` file is synced.

**Cost.** Such a move ends up to half a second later.

**Test.** `skipped_events_count_as_missing_until_the_start_offset_is_saved`.
