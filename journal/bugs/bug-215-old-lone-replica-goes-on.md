# Bug 215: an old copy of a lone replica went on alone, though its group had grown

**A group whose voters are all known to be old copies has lost its majority. It waits for a newer map, or for an operator.**

**How it showed.** Seed 37050124 of the simulator, with `--recovery`, at `756f4619`. A cluster grew from one node to two. The first node's
disk went back to when it had the only replicas, and the node knew that it was old. It led at once. Acknowledged writes that the second
node had were lost, and the two replicas then held different rows at one index for good.

**Cause.** By its old map the replica had nobody to ask, and a group that had been restored whole needed no operator.

**Fix.** That exception to [bug 24](bug-024-known-old-disk.md) is gone. A newer map names the other replicas, and probation then waits
for them as usual. Otherwise the status says that a majority has lost data, and `recover` or `trust-disk` goes on in a new epoch.

**Rejected.** A wait of five seconds for a newer map, because a cut can last longer. A wait for every member, because the cluster may have
grown since the copy.

**What no code can fix.** After a reboot, and until it meets a peer that has met a later process, the node cannot tell that its disk is
old. It is then exactly the node of an earlier moment, which was its group's majority and had to serve alone.

**Test.** `an_old_copy_of_a_lone_replica_catches_up_with_the_group_that_it_has_become`, in `sim/tests/sim/lost_log.rs`, keeps its cut for a minute, and
fails without the fix. Three other stories need old copies that go on unnoticed, so they now reboot their machines.

**Cost.** A cluster whose disks are all put back, on machines that stay up, needs one command before it serves. So does a cluster of one node.
