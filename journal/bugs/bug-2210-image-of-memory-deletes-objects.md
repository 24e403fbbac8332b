# A snapshot of the nodes' memory deletes the original's objects

**A process that finds a later sign from its own place stops all deletions. This stays open only if the original wrote no sign after the snapshot.**

**Found by** the fix of [bug 1653](bug-1653-image-deletes-the-originals-objects.md).

**How it shows.** Snapshots of running machines are resumed on the tier of their stopped original, and drop a stream. A cloned volume with the original's device number does the same.

**Cause.** Their places were confirmed before the snapshot. This entry used to argue that they read the same store as the original would have. They do not, if the original ran on: it has left newer signs.

**Fix.** Each sign has its place and a count, which the node first keeps in its directory. A higher count adds an object to `places/`, beside which no place counts. A node reads its sign again before each deletion.

**Cost.** One more request for each batch of deletions. A node whose disk goes back in place, with no reboot, also stops deletions until an operator confirms the cluster.

**What remains.** A node writes a sign at least every 20 s. If the original stopped before its next, the copy has the same memory, disks and store as an original that was paused. Any rule that stops it also stops a cluster that was never copied.

**Tests.** `a_clone_in_the_very_place_of_an_original_that_ran_on_deletes_no_object` and `only_a_later_sign_from_the_same_place_shows_a_copy`. `an_image_of_a_clusters_memory_deletes_none_of_its_objects` is expected to fail.
