# A copy that rehearsed an upgrade deleted the original's objects

**A tier that an earlier release used deletes nothing until an operator confirms its cluster.**

**Found by** an independent test of the fix of [bug 1653](bug-1653-image-deletes-the-originals-objects.md).

**How it showed.** A stopped cluster's directories were copied, and the new release ran on the copies. It dropped a stream, and all 8 objects went.

**Cause.** Earlier releases named no places, so the first cluster to look claimed the store. A copy held back only on a hint. One on the same machine has none, and any other lost its hint at a restart.

**Fix.** The hints are gone. The first node to find no `has-places` marker names a place for the earlier release, and then writes the marker. A new tier has it from the start, and a new cluster needs none.

**Cost.** After that upgrade, the store grows until an operator deletes `places/`. Each node of such a cluster makes one more request with each sign of life.

**Test.** `a_copy_that_rehearses_an_upgrade_deletes_no_object_until_an_operator_confirms`.
