# A backup made a missing mount point, and wrote there

**The backup was reported, and the volume hid it once it was mounted.**

- **Found by** an independent test of the fix of [bug 1454](bug-1454-backup-on-a-bare-mount-point.md).
- **How it showed.** `/etc/fstab` had a volume whose directory is made only at the mount.
- **Cause.** The check passed over each mount point that did not exist.
- **Fix.** It follows links in as much of each path as exists, and keeps the rest.
- **Cost.** None.
- **Test.** `a_backup_that_starts_on_a_bare_mount_point_is_refused`. [A marker](../backup-marker.md) has since replaced the check.
