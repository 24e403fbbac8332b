# Bug 488: a coordinator with an old map used a dropped stream's offsets

**A leader refuses a coordinator's batch that reads or puts a committed offset in a stream whose drop is in its log.**

**How it showed.** A node was paused while a stream was dropped and made again. It then led a group's partition before the new map had reached it, as in
[bug 481](bug-481-old-map-denies-a-new-table.md). It answered a fetch of the group's offsets with those of the old stream, so a consumer would skip the new one's first events.
It also acknowledged a commit, and deleted that offset with the old stream's once it had the map.

**Cause.** The coordinator resolves names by its node's map. The rows of offsets are in a table of their own, so the check of bug 481 did not see which stream they were for.

**Fix.** The leader reads the stream from the row's key. A refused fetch is answered as unavailable. After a refused save the coordinator loads its groups again, as no retry could succeed,
so the outcome of their requests is unknown. Clients retry in both cases. Entries are applied as before.

**Test.** `a_leader_with_an_old_map_gives_no_group_its_offset_in_a_dropped_stream` and `a_leader_with_an_old_map_acknowledges_no_offset_in_a_dropped_stream`, in `sim/tests/sim/names.rs`, fail without the fix.

**Cost.** A commit of offsets that races with its stream's drop can make the coordinator load that partition's groups again, as after a failover. So does each commit for a stream whose
drop has been lost from the map, which is [known issue 500](../../docs/known-issues.md).
