# Bug 31: two late volumes that are mounted together stop the cluster

**An empty node does not start while a volume that `/etc/fstab` lists for its directory is not mounted. Where nothing shows that a volume is missing, the
cluster still waits, but the status names the hidden members and gives a way out that loses nothing.**

**How it showed.** Two nodes of three booted without their volumes in turn, and each empty directory replaced its member. Both
volumes were then mounted at once, and nothing was served. The status advised `kore cluster recover`, which would have discarded what only the replacements held.

**Cause.** An empty directory replaces a member with no operator's word, so the replacements became a majority. The volumes then hid them.

**Fix.**

- A node that has no membership exits if `/etc/fstab` lists a mount point at or above its directory, and nothing is mounted there. Its supervisor starts it again
  until the volume has come. The systemd unit already waited for its volume.
- If a replacement does not answer, the status asks who is at its address. If that is the member which it had replaced, the status says so, and advises
  unmounting the volumes and then mounting them one at a time. It no longer mentions `recover` for those groups.
  With one replica, a single replacement is a majority of any partition that has moved to it, so the status also advises a drain. Of 6,000 random runs with late volumes, 93 hid an only replica.
  All served again once the volume was unmounted. In the 61 that had enough nodes for a drain, the volume was then mounted with nothing lost.

**Why the rest cannot be fixed.** A volume that a script mounts leaves no sign that tells it from one that has failed.
Take two runs. In the first, B and C lose their disks in turn. In the second, their directories are only away. The nodes see the same in both, so B' and C' are admitted in both, since a lost
disk needs no operator. They must then commit without A, since the cluster must bear the loss of one node.

Now cut A off, and put B and C back in place of B' and C'. Before that, let B' and C' acknowledge a write in one run, and none in another. A, B and C have the same disks and get the same messages in both. If they
serve, that write is lost. So they must wait for B' or C', and that is no hang of a sound majority: two of the three members are away. Each way out gives up one of these premises:

- **Hold the second replacement,** for an operator or for some time. That holds up every second lost disk, with its partitions one copy short. And a volume can be later than any limit.
- **Have the peers remember who had a volume.** That was built and undone, since [a lost disk then waited for ever](bug-280-waits-for-a-lost-volume.md).
- **Let no write commit on replacements alone.** The cluster could then not bear the loss of its one original node.
- **Go on from the one original node.** The replacements may have committed writes without it, which would be lost. The test below makes such a write.
  The same holds if the returning disks count as old copies of the replacements: they are then two old disks of three.
- **Have a replacement tell A of its last entry when it stops.** It can start again and go on while A is cut off, and a crash tells nothing.
- **Read the hidden directory.** A process that starts after the mount has no path to it, unless it may make mounts of its own. One that is running [keeps its directory](bug-224-mounted-over-a-running-node.md), so the mounts alone stop nothing.

**Test.** `the_status_leads_out_of_two_volumes_that_hide_a_majority`, in `cli/tests/cluster/identity.rs`, follows the advice and finds that write. The check of `/etc/fstab` had unit tests.
`two_late_volumes_may_be_mounted_together` is expected to fail, and the first reproduction still shows the wait, since neither has a mount point.

**Cost.** A disk that is gone for good must be taken out of `/etc/fstab` before its node may start on the file system beneath.

**Review.** The check of `/etc/fstab` missed a mount point that is a symbolic link, and held a node up for a `tmpfs` entry that a container had not mounted. Both are mended. An entry with `noauto` does not count.

**Closed** by [one rule for restarts](../member-is-its-disk.md), which replaces the guards above.
