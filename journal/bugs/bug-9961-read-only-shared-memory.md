# A standby that could not write to `/dev/shm` blocked a lost site's promotion

**A copy that does not exist needs no deleting, whatever the file system answers.**

- **Found by** an independent test of the fix of [bug 9416](bug-9416-standby-cannot-restart-in-an-outage.md), on real processes.
- **How it showed.** The standby never said that it had stopped renewing, so `promote --site-is-lost` failed. After `--site-is-stopped`, `standby run` exited with 1.
- **Cause.** On a read-only file system `unlink` gives `EROFS` even for a missing file.
- **Fix.** The deletion fails only if the copy may still be there.
- **Test.** `a_standby_that_cannot_write_to_shared_memory_is_promoted`.
