# Bug 423: a late volume retired the voter that a move had just added

**A member is replaced only if both sets of voters of a joint membership have a majority without it. A learner whose process has ended is not promoted.**

**How it showed.** In 2 of 3,000 random runs with moves and late volumes. A partition's only replica was moving to a node, which then booted without its volume. The partition never had a leader again,
with the volume or without it, though both disks had every entry.

**Cause.** In joint consensus, a replica reports the outgoing voters as its voters. So the empty directory replaced a member without which the leader had no quorum. The real disk could not take its place back, since that needs a leader.
Or the leader promoted the learner just after the replacement was admitted, since it had caught up before its process ended.

**Fix.** Admission also counts the incoming voters. And a leader that sees a learner's process end waits for another message from it. For one that ends unseen, see [bug 425](bug-425-retired-learner-promoted.md).

**Tests.** `a_node_whose_volume_is_late_is_not_retired_while_joint_consensus_needs_it` and `a_learner_is_not_made_a_voter_while_it_is_being_retired`, in `sim/tests/sim/restarts/`, each fail without one half.

**Cost.** None that was measured. An empty node that is held up waits for a group that has no majority anyway, until the real disk returns or an operator runs `recover`.
