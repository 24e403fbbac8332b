# A backup that starts on a bare mount point wrote there

**`backup create` and `backup follow` succeeded, and the volume hid their objects once it was mounted.**

- **Found by** a review of the fix of [bug 1401](bug-1401-points-beneath-a-mount.md).
- **How it showed.** A backup was reported, and was not on the volume.
- **Cause.** A bare mount point looked like a new location, which both commands created.
- **Fix.** A directory needs [a marker](../backup-marker.md) from `kore backup init`, or a manifest. A first fix read `/etc/fstab`, and missed every other volume.
- **Cost.** One more command for each new directory.
- **Test.** `a_backup_that_starts_on_a_bare_mount_point_is_refused`.
