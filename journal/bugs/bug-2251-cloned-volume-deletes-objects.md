# A clone of the volumes, on the same machines, deleted the original's objects

**A node's place includes its device.**

**Found by** an independent test of the fix of [bug 1653](bug-1653-image-deletes-the-originals-objects.md).

**How it showed.** A stopped cluster's volumes were cloned, and mounted beside them. The copy dropped a stream, and all 8 objects went.

**Cause.** A clone has the same inodes, and needs no boot.

**Fix.** The device's number is part of the place. A clone that takes the original's number in the same boot remains, with [bug 2210](bug-2210-image-of-memory-deletes-objects.md).

**Cost.** If all volumes get new numbers at once, an operator must confirm the cluster.

**Test.** `a_clone_of_a_volume_on_the_same_machine_deletes_no_object`.
