# A change of offsets that waited inside a node undid a later commit

**The node looks for a closed connection again, just before it gives each change to the group's coordinator.**

**Who found it.** A reading of OffsetCommit's path, in the search for the cause of [bug 5151](bug-5151-dropped-socket-stays-open.md). A test on a real node with a slow disk confirmed it.

**How it showed.** A client sent a commit of 5 that also named an unknown partition, closed its connection, and committed 6 on another. The offset ended at 5. OffsetDelete, and a DeleteGroups of two groups, deleted the 6 in the same way.

**Cause.** The fix of [bug 106](bug-106-late-offset-commit.md) looked for the close only before the request began. After that, a request with an unknown partition waits up to 500 ms for the latest map. A deletion also waits for each earlier topic or group that it names.

**Fix.** All three requests go through `Broker::change_group`, which looks again.

**What is left.** The protocol gives these requests no sequence number, so only the close tells a late one. A copy still runs if the network holds back the close, or if the close comes between that look and the coordinator's lock. On a secured cluster, DeleteGroups writes its audit entry in that span.

**Cost.** One more system call for each commit, and for each topic or group of a deletion.

**Test.** `a_change_of_offsets_that_waits_inside_the_node_does_not_undo_a_later_commit`, in `cluster/kafka/groups.rs`. Without the fix it finds 5, -1 and -1.
