# Bug 215: an old copy of a lone replica went on alone, though its group had grown

**A group whose voters are all known to be old copies stays on probation for five seconds, so that a newer map can arrive.**

**How it showed.** Seed 37050124 of the simulator, with `--recovery`, at `756f4619`. A cluster grew from one node to two. The first node's
disk went back to when it had the only replicas, and the node knew that it was old. It led at once. Acknowledged writes that the second
node had were lost, and the two replicas then held different rows at one index for good.

**Cause.** By its old map the replica had nobody to ask, and a group that has been restored whole needs no operator.

**Fix.** The newer map names the other replicas, and probation then waits for them as usual.

**What is left.** If no newer map comes in that time, or the node cannot tell that its disk is old, it is exactly the node of an earlier
moment, and serves as that did. To wait for every member would not cover a cluster that has grown since.

**Test.** `an_old_copy_of_a_lone_replica_catches_up_with_the_group_that_it_has_become`, in `sim/tests/lost_log.rs`, fails without the fix.

**Cost.** Such a group serves five seconds later.
