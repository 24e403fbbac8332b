# A backup that starts on a bare mount point writes there

**Open for a volume that is not in `/etc/fstab`. `backup create` and `backup follow` succeed, and the volume hides their objects once it is mounted.**

- **Found by** a review of the fix of [bug 1401](bug-1401-points-beneath-a-mount.md).
- **How it showed.** A backup was reported, and was not on the volume.
- **Cause.** A bare mount point looks like a new location, which both commands create.
- **What was tried.** Both now refuse a directory beneath a mount point of `/etc/fstab` that is not mounted. No rule can cover the rest. The directory, the mount table and the cluster are then exactly as they are at a first backup, or after an operator has deleted the old ones, and the manual promises that both succeed. A record of the locations in the cluster would refuse the second of those, and still miss a first run.
- **Test.** `only_a_directory_beneath_a_listed_volume_that_is_not_mounted_is_refused`. `a_backup_that_starts_on_a_bare_mount_point_is_refused` is expected to fail.
