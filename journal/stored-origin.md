# The origin of the control group's log

**Decision. A new cluster stores its founders. An older one logs its whole map at the upgrade, and obeys no replica before that entry. A voter whose map differs from its node's, after the same change, goes on from the node's.**

## The problem

A blank replica of the control group replays the log from index 1, so it needs the first map. That was rebuilt from the present one, and
[a change of racks made it wrong](bugs/bug-9000-new-voters-after-new-racks.md). A cluster of release 0.3.0 that has changed a rack no longer has its first racks in any map or entry.

The other Raft groups start from the layout, the window of request IDs and `Placement::founders`. No change alters those.

## Older clusters

These were weighed by argument. Only the last was built.

| option | why not |
|---|---|
| Keep first racks beside first addresses. | It does nothing for racks that have changed already, and the next mutable field brings the bug back. |
| Always send a blank replica a snapshot. | A leader sends entry 1 before it has applied it. A restart replays the old entries too. |
| Read the origin from a founder's identity file. | Every founder may have been replaced. A cluster that was hit has gone on from the wrong map, and the right one would delete its data again. |
| Log the whole map in the entry that raises the version. | Chosen. |

So a map below cluster version 9 may rest on a guess, and is never installed by a follower. The leader first applies its whole log. It logs the node's map, unless its own is
ahead because the last entries had committed and not been applied before the stop. Its own has by then passed through the node's, as below.

## Comparing maps

The first idea was a digest of the leader's map in each entry, and a replica that stops at a mismatch. It was dropped: one wrong digest would stay in the log, and stop every replica at every replay.
A later release's map has other fields too, and so other digests.

The node's map is a better witness, since it is what the cluster has obeyed. A replica is placed by a map that its node has, so it reaches that map's last change before it computes any later one.
The two are compared then. If they differ, the replica takes the node's, and logs an error. The simulator fails on that, unless a history was lost.

This misses a replica whose wrong map refused the very change that the node's ends with. It then stays behind, and gives out nothing, unless it has also accepted changes that the others refused.

A cluster of 0.3.0 whose voters already have rival maps is upgraded to that of its first leader.
