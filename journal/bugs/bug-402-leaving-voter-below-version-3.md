# Bug 402: below cluster version 3, a leaving voter still discarded its replica

**Below cluster version 3, a node is not replaced while any group is moving away from it.**

**How it showed.** As [bug 360](bug-360-leaving-voter-discards-its-replica.md), in a cluster that has yet to raise its version. A voter whose volume was late during a move
took its place back and discarded its replica. The next disk to be lost took the majority.

**Cause.** That fix changes how the map applies a replacement. The log of an earlier version must replay as it did.

**Fix.** The replacement is not proposed. The empty node waits, and logs which group it is waiting for. A move may begin after that check, so the control group's leader repeats it,
and answers that it is busy unless it has applied its whole log. See `control/src/admission.rs`.

**Test.** `a_voter_that_takes_its_place_back_keeps_its_replica_below_cluster_version_3` and `below_cluster_version_3_no_replacement_overtakes_a_move`, in `sim/tests/sim/identity.rs`, fail without the fix.

**Cost.** Until the upgrade, such a replacement joins only once those moves have finished. If they cannot, start the empty node at another address, and remove the old member.
