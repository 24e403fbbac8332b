# The list of a stream's objects grows without end

**Open. No fix was built.**

**Found by** a review of Kore's own documents.

**How it shows.** A quiet stream partition that is kept for ever adds an object each quarter of `--tier-after`. Each takes a row of the table and 64 bytes in the event store, on every replica.

**Cause.** Objects are never merged.

**What was considered.** Merging unlists objects that have not expired. Deleting is safe only because that never happens: a lagging replica, a backup or `recover` may still use an old list. Keeping the old objects too would double the store.
One list in place of two, or [larger late objects](bug-2205-backlog-of-tiny-objects.md), only slow the growth.

**Test.** `small_objects_that_are_kept_for_ever_are_merged` is expected to fail.
