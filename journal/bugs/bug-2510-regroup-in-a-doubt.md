# A backup that was taken in a doubt cannot be restored to other Raft groups

**Open. `kore restore --raft-groups` refuses it. Nothing is lost, since it restores without that flag.**

- **Found by** a review of the documented limits.
- **How it showed.** The restore failed, and said why.
- **Cause.** Each group tells the rows from before the stop by one version, and versions of different groups have no order. A merged group has room for one such boundary.
- **What was tried.** Three ways were weighed, and none was built. The highest boundary ages rows from after the stop by its whole length, so keys end early. The lowest spares older rows, so their timers are late by the stop. New versions break the promise that keys keep theirs. A fix needs a boundary for each partition, which changes every checkpoint's time basis and every check of an expiry.
- **Test.** `a_backup_that_was_taken_in_a_doubt_is_restored_to_other_raft_groups` is expected to fail.
