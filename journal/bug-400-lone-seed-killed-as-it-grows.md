# Bug 400: a lone seed that was killed as it grew started with unsafe flags

**A node that replays a map of one member checks its flags again before it is ready.**

**How it showed.** `a_member_that_could_found_a_cluster_alone_does_not_start` failed once on a busy machine. The first node was killed just after it had admitted a second, and then
started without `--join-only`. It should have [refused](bug-180-all-seeds-emptied.md), since the loss of its disk would found a second cluster.

**Cause.** It counted the members in the map that it had replayed. A commit index is written only with a later entry, so that map can lack the last admission. This was found by reading.

**Fix.** It counts them again once it has caught up, and exits with the same message.

**Test.** The same one, which meets this race only by chance.

**Cost.** None.
