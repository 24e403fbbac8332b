# Bug 224: a node wrote to a volume that was mounted over it

**A node reaches its files through a descriptor of the directory that it has locked, and never by that directory's path. An empty node starts again if
the path has come to lead elsewhere.**

**How it showed.** Three nodes booted without their volumes, and two of them waited for the third. Their volumes were then mounted. When the third came, the three
founded a cluster, and the two saved their new identities over those on the volumes. The old cluster never served again. A replacement that was running
likewise went on to make, rename and delete files on the volume.

**Cause.** Each file was opened by the data directory's path. That led to the volume from the moment of the mount, while the lock and the open files stayed beneath it.

**Fix.** Paths begin with `/proc/self/fd/N`. A member goes on in the hidden directory until it is restarted. An empty node looks at the path
before it founds or joins a cluster, and starts again in place, on the volume.

**Tests.** `empty_nodes_start_again_on_their_volumes_when_those_come` and `a_replacement_writes_nothing_to_a_volume_that_is_mounted_over_it`, in
`cli/tests/cluster/identity.rs`, and one in `storage/tests/storage/real_disk.rs`. They rename directories. The first reproduction had real mounts, and now passes.

**Cost.** None. Without `/proc` the path is used as before. The audit log is still written by its path.
