# An exact image of a cluster's machines deleted the original's objects

**A node's place includes its boot, and only a confirmed peer or an operator confirms a new one.**

**Found by** the fix of [bug 1005](bug-1005-copy-deleted-the-originals-objects.md), whose rule this replaces.

**How it showed.** An image ran on the tier of its stopped original, and dropped a stream. The original came back without the events that were only in the tier.

**Cause.** The image has the same files, inodes, machine IDs and names.

**Fix.** An image must boot, so the boot ID is part of the place. A node writes its place to the store only if the store names none, or if a peer says that its own is there.
So confirmation survives restarts and rolling reboots, and ends when all machines reboot. Holding it in the processes' memory would have cost an operator's step at every upgrade too.
A disk of an earlier release has named no place, so it needs a flush record from this boot.
[An image of the memory](bug-2210-image-of-memory-deletes-objects.md) remains.

**Cost.** After a reboot of all machines, or of a lone node, the store grows until an operator confirms. The move of one node no longer needs that, and a stopped copy no longer keeps the original from deleting. `TierStatus` has a new field.

**Test.** `an_image_of_a_stopped_clusters_machines_deletes_none_of_its_objects` and `machines_that_reboot_in_turn_delete_objects_with_no_operator`.
