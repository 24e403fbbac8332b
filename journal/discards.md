# When a replica is discarded

**Decision. A node keeps a replica that its map has dropped, until a majority of the group's replicas attests to its last entry and misses no event.**

[One wrong map deleted every key](bugs/bug-9000-new-voters-after-new-racks.md), because a node discarded whatever its map denied it. The planner finishes a move only when all new replicas are complete,
so in a right map the attestations take one round trip.

| option | why not |
|---|---|
| Refuse a map that drops a replica with no finished move. | The evidence would come from the map that is in doubt. |
| Close the replica, and keep its files. | Its entries since the last checkpoint pin the node's shared log, for as long as the new replicas are down. |
| Have the server poll the new replicas' status. | The simulator would not run it, and a status has no history of terms. |
| Keep the replica open, and apart from its group. | Chosen. Its checkpoints go on. |

A departed replica is what a node has that is cut off and has missed a map. So the group can come back to it with no new rule.

A wrong map can found a second group whose entries have the same terms and indexes. The replica therefore also compares the founders with those of the map that it was opened with. After a restart it has only the entries to go by.
A group that an operator has taken to a later epoch attests without the entry.

Only a replica's node knows whether its events are whole, so the driver sends the attestation, and only if the store misses none.

**Cost.** A replica whose successors are down or lack events keeps its memory and its disk. The node warns after a minute. The status does not show it.

**Tests.** `sim/tests/sim/discards.rs`.
