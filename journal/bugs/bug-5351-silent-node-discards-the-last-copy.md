# A returning node discarded the last good copy of a damaged object's events

**Fixed. A leader logs no further eviction while a replica is silent, so the replica that replaces it reads those objects back.**

- **Found by** an independent test of the tier. The fix of [bug 1004](bug-1004-move-deleted-last-good-copy.md) had left it.
- **How it showed.** A node was stopped with 300 events on its disk, and the others evicted them. One bit of an object was flipped, and a fourth node took the replica. The first node returned and discarded its own. The status was healthy, and that object's events were a gap.
- **Cause.** The leader logged `Evict` by its own disk alone. So the new replica accepted the object by its size, though a peer still had its events.
- **Fix.** The leader holds `Evict` back while its map has a replica of the partition as silent. Disks evict as before. The new replica finds the damage, so the move waits, and the node that returns uploads the object again.
- **Cost.** A move also reads back what was evicted since the node fell silent. If one of those objects is damaged, the move waits for that node, and the status says so. If the node is gone for good, a trim past the object ends the move, as it does for a missing object.
- **What it leaves.** The leader does not ask its peers what they have. An object that it evicted before a peer was noted as silent, or ahead of a running peer, is accepted by its size. The leader had read that object back, so it takes damage after that, and a move before the peer evicts.
- **Test.** `a_replica_is_not_replaced_by_a_damaged_object_whose_events_only_its_silent_node_has`.
