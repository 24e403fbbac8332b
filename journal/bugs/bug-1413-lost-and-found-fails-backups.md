# `lost+found` failed backups and restores

**At the top of its own volume, a location was of no use to a user other than root.**

- **Found by** an independent test of the object store.
- **How it showed.** Four commands failed with "Permission denied".
- **Cause.** Every directory was searched for a manifest.
- **Fix.** Only those are whose names begin with a digit, as every backup's does.
- **Cost.** None.
- **Test.** `a_directory_that_cannot_be_read_and_is_no_backup_fails_no_command`.
