# A newcomer at the old address of a node that had moved locked that node out

**A member that was replaced may join again at another address, with no replicas.**

A node restarted at a new address, and a node that was being added got its old one first. The newcomer replaced it, as an empty disk at a member's address does. The
sound node could come back only at its old address, so it refused to start.

It now joins where it is, under its old ID. It waits until its replacement has taken over, so that no group counts it as a voter. It then discards its
replicas, and the planner gives it others.

The test is `a_node_that_has_moved_joins_again_though_a_newcomer_took_its_old_address`. It needs cluster version 3.
