# A backup that starts on a bare mount point writes there

**Open. `backup create` and `backup follow` succeed, and the volume hides their objects once it is mounted.**

- **Found by** a review of the fix of [bug 1401](bug-1401-points-beneath-a-mount.md).
- **It shows** as a backup that was reported, and is not on the volume.
- **Cause.** A bare mount point looks like a new location, which both commands create.
- **No fix yet.** It needs a step that creates a location, which breaks every script's first run, or a record of the locations in the cluster.
- **Test.** `a_backup_that_starts_on_a_bare_mount_point_is_refused` is expected to fail.
