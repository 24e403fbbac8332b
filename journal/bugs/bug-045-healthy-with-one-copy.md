# Bug 45: the status was healthy while partitions had one copy

**After a recovery, the status is not healthy until every group has three voters again.**

**How it showed.** `status --wait` exited with 0 straight after `recover`, and again when empty nodes had only just joined.
Stopping the survivor then took every partition down.

**Cause.** Too few voters were a fault only if every partition had three replicas in the map. So one short partition made the
cluster look as if it had been set up without redundancy.

**Fix.** They are a fault if the cluster was set up with three replicas or more, and has three members, counting those that a
recovery has fenced.

**Test.** `a_recovered_cluster_is_not_healthy_until_it_has_its_replicas_again`, in `sim/tests/sim/health.rs`.

**Cost.** A cluster that grows to three nodes is not healthy until it has copied its partitions. One that was recovered is
not healthy until it has three nodes.

**Review.** An independent review found that the count was wrong for a cluster of two, which is [bug 222](bug-222-two-nodes-never-healthy.md).
