# Bug 426: a copy from when a group had one replica leads beside the real leader

**A replica with no peer to ask now waits until its map is known to be current. It is still open for a copy from when the control group had one replica.**

**How it showed.** In a review. A partition, or a whole cluster, grew from one replica to three. The first node then booted on a copy of its disk from before that.
It returned old values, and led beside the real leader, so the writes that it acknowledged were lost. The guarantees excluded this, though only one replica of three had forgotten.

**Cause.** Probation asks the holders that the node's own map names, and that map named none. Only the flush record showed the copy to be old, and a reboot loses it.

**Fix.** Unless its disk is new, complete or trusted, such a replica stays on probation until the node's map has been checked.

- The node asks the control group's leader, which answers after a round of ReadIndex. A map of that version names the other holders, and probation then goes on as usual.
- The control group's only replica has nobody to ask. It waits for 2 s, and for any newer map that a heartbeat has shown. Members that it has forgotten dial it every 20 ms.
- A lone voter may then find that its learner has applied more than it has. It counts as having lost data, so that the status says so and `recover` acts.

**What is open.** That last replica goes on if nobody reaches it in those 2 s. Its disk, its flags and all that it hears are then those of a cluster that never grew and has only rebooted, which must start by itself.
A longer wait would only move the limit. A copy from when the cluster had two nodes could wait for the second. But then the reboot of one beside the other's death would need an operator, and the second may have missed the growth too.

**Tests.** In `sim/tests/sim/lone_copy.rs`. `a_lone_replicas_copy_catches_up_however_long_it_is_cut_off`, `a_copy_from_when_the_control_group_had_one_voter_too_waits_for_a_moment` and
`a_copy_that_is_behind_its_learner_waits_until_it_is_recovered` each fail without one rule. `a_lone_replicas_copy_does_not_lead_while_it_is_cut_off_after_a_reboot` is expected to fail.

**Cost.** After a reboot, a cluster of one serves 2 s later. A partition's only replica waits for the control group, so it waits beside a dead voter of that group as larger partitions do. The status says so, and `trust-disk` ends the wait.

**Closed** by [one rule for restarts](../member-is-its-disk.md), which replaces the guards above.
