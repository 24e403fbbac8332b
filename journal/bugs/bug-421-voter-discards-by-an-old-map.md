# Bug 421: a voter discarded its replica when its map caught up

**A learner becomes a voter only once its own map has the move.**

**How it showed.** In 2 of 2,000 random runs with moves, a node that got no maps, and one old disk. When the faults had ended, the partition said that a majority had lost data, and waited for an operator.

**Cause.** The partition had left the node, and come back. The node knew of neither move, so it still ran its first replica. The leader caught that up, and made it a voter. Then the maps arrived one by one.
The first said that the node held nothing, so it discarded entries that it had acknowledged. That counts as forgetting, with no fault of any disk.

**Fix.** Each Raft message off the fast path has the sender's count of the group's moves. A learner that has reached the leader's count has passed every map that could end an earlier stay.

**Test.** `a_replica_that_has_yet_to_learn_that_it_left_does_not_vote_again`, in `sim/tests/sim/restarts/`, fails without the fix.

**Cost.** A byte or two in those messages. A move waits until its new replicas have the map that began it.
