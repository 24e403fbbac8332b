# Bug 520: an old copy beside an empty disk loses what the third replica lacks

**This is open. The only fix that closes it makes an ordinary power cut need an operator.**

**How it shows.** In a review. Replicas A and B acknowledge a write while C is cut off. A's machine boots on a copy of its disk from before that, and an empty directory answers at B's address.
A and C then elect a leader, and return the old value. If C has the write, nothing is lost, because A may vote only for a log as long as C's.

If B's disk is really gone, a majority has lost the write, which no promise covers. But B's volume may only be late. Then one disk of three has forgotten, and B's still has the write. B is replaced, and discards it when it returns.

**Cause.** Probation passes over a peer whose disk is empty. That is safe only if no other replica has forgotten, and after a reboot A cannot always tell that it has.

**What was tried.** A replica with no flush record waited for such a peer until that was retired. That ends the loss. But it takes a leader to retire the peer, so a power cut of all nodes that left one disk empty
stopped the cluster until `trust-disk`. The simulator's fixed seeds no longer came to rest.

**Why no rule can do both.** Take a power cut of all three at the moment of A's copy, which destroys B's disk. A and C then have the same disks as here, and hear the same. Only one disk is lost, so they must serve by themselves.
C could catch some copies by the last heartbeat that it had from A, but none that is newer than that, and none once it has restarted itself. That was not built.

**What to do.** List the volumes in `/etc/fstab`, so that a node does not start without its own. Restore one disk at a time, and only while the other nodes are healthy.

**Tests.** In `sim/tests/sim/old_disk.rs`, `an_unrecognised_old_disk_beside_a_late_volume_loses_no_write` is expected to fail. `a_power_cut_that_leaves_one_disk_empty_needs_no_operator` fails with the fix that was tried.

**Closed** by [one rule for restarts](../member-is-its-disk.md), which replaces the guards above.
