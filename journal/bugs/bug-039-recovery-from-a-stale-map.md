# Bug 39: a recovery went by a stale map

**`recover` plans from the newest map of any node that answers, and a survivor obeys only once it has that map.**

**How it showed.** The control group's survivor had been down while a table was made, or while the cluster grew. The recovery
went on from its map, under a version that overruled every other. Tables were deleted on partitions that had never lost their
majority.

**Cause.** Maps travelled only between neighbours, and all of the survivor's were lost. The command took the map of whichever
node it reached.

**Fix.** A node that has a silent neighbour sends its map to eight other members a second, in turn, and to the control
group's first. While the control group has no leader, the status asks every member that answers for a newer map, until there
is none. An order names the version of the plan's map, and a node with an older one ignores it. A node does not rebuild the
control group in its first five seconds, because the command may know only of the members in a stale map.

**Test.** `a_recovery_keeps_a_table_that_only_distant_nodes_have_heard_of`, in `sim/tests/sim/after_recovery.rs`.

**Cost.** Those messages, while a node is down. In a cluster of over 64 nodes they end once the map records that node as
silent.

**Review.** An independent reading checked this against the map that is saved with the checkpoints. A node starts from the
newest of its maps, so that only adds to what a plan can find. A node that is down throughout may still have a newer map,
whose changes are lost, as the plan says.
