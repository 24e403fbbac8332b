# Bug 2004: an upgraded node did not start on a full disk

**On a full disk, the second copy of the identity gives up its room to the new first copy.**

**Who found it.** An independent test of upgrades.

**How it showed.** Another program filled the disks during the stop for an upgrade. Each node then exited with "the disk is full".

**Cause.** The first start marks the identity with the new cluster version, and the draft of that file had no room.

**Fix.** `write_in_room_of_mirror` deletes the second copy only if the first is valid, so a crash leaves the old identity or the new. If that frees too little, the node waits for room, and says so.

**Test.** `an_upgraded_node_starts_on_a_full_disk`.
