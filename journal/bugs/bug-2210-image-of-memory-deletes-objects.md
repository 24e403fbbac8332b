# A snapshot of the nodes' memory deletes the original's objects

**Open: nothing tells it from the original.**

**Found by** the fix of [bug 1653](bug-1653-image-deletes-the-originals-objects.md).

**How it shows.** Snapshots of running machines are resumed on the tier of their stopped original, and drop a stream.

**Cause.** Their processes were confirmed before the snapshot.

**What was considered.** Unless the hypervisor says otherwise, such a process reads the same memory, disks, clocks and store as the original would have. So any rule that stops it also stops a cluster that was never copied. Only an operator's word for every deletion would do.

**Test.** `an_image_of_a_clusters_memory_deletes_none_of_its_objects` is expected to fail.
