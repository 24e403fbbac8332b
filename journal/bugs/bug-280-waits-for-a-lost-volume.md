# Bug 280: an empty disk waited for a volume that was gone

**Peers do not remember a member's volume. An attempt on [bug 31](bug-031-two-late-volumes.md) in which they did is undone. It was never released.**

**How it showed.** A node's volume failed and was unmounted, and the node was started on the empty directory beneath. It was never admitted, so its partitions stayed one copy short. Nor was it
admitted with a new volume, as its log advised, if that was a directory of a larger file system. A container's named volume is one.

**Cause.** Peers saved each member's path within its file system. An empty directory at the same absolute path was held up if its own such path was longer, and ended in the old one. But a volume
that is gone looks just like one that is late. And every path ends in `/`, which is that of a directory with a file system of its own.

**Fix.** The rule is gone, with its field in the handshake and its file. It held up the replacement of one lost disk, which must need no operator, and a second loss could then cost data. It
prevented only some cases of a wait that takes two late volumes, loses nothing, and has a way out. To hold up only a second such replacement would still stop an operator who moves the nodes to other storage, one at a time.

An entry in `/etc/fstab` still counts, because it is the operator's own word that a volume belongs there.

**Tests.** `the_directory_beneath_a_failed_volume_replaces_it` and `a_new_volume_that_is_part_of_a_file_system_replaces_a_failed_one`, in `cli/tests/cluster/identity.rs`. They use real mounts, in a namespace.

**Cost.** Bug 31 shows again with volumes that a script mounts.
