# Bug 1653: an exact image of a cluster's machines deletes the original's objects

**This is open. No fix was built.**

**Found by.** The fix of [bug 1005](bug-1005-copy-deleted-the-originals-objects.md), which covers every other copy.

**How it shows.** An image of the machines runs on the original's tier while the original is stopped, and drops a stream. The original comes back without the events that were only in the tier.

**Cause.** The image has the same files, inodes, machine IDs and names. All that it can read, on its disks and in the store, is what the original would read after a restart.

**What is left to try.** No check can tell the two apart, so a fix must also hold up every restart. Nodes could delete nothing after a stop of all of them, until an operator confirms.
A lone node would then need an operator at each restart, or its store would grow.

**Test.** `an_image_of_a_stopped_clusters_machines_deletes_none_of_its_objects` is expected to fail. The original's own directory stands for the image.
