# Bug 222: a recovered cluster of two was never healthy again

**A lost member counts towards the cluster's size only until another has its address.**

**How it showed.** One node of two was lost, and an empty one took its place after the recovery. The status said "Too few voters" for good.

**Cause.** The fix of [bug 45](bug-045-healthy-with-one-copy.md) counted the lost member and its successor, and so expected three replicas.

**Test.** `a_cluster_of_two_is_healthy_again_once_its_lost_node_has_a_successor`, in `cli/tests/cluster/recovery.rs`.

**Cost.** None. A successor at another address still counts twice, so that cluster needs a third node to be healthy.
