# A backup that was taken in a doubt cannot be restored to other Raft groups

**Open. `kore restore --raft-groups` refuses it. Nothing is lost, since it restores without that flag.**

- **Found by** a review of the documented limits.
- **How it showed.** The restore failed, and said why.
- **Cause.** Each group tells the rows from before the stop by one version, and versions of different groups have no order. A merged group has room for one such boundary.
- **Test.** `a_backup_that_was_taken_in_a_doubt_is_restored_to_other_raft_groups` is expected to fail.
- **What was tried.** A unit test merged groups whose boundaries were 100 and 200, and then accepted a stop of an hour. A row of version 160 is from after the stop in one group, and from before it in the other. With the higher boundary it aged by the hour, so the first row would end early. With the lower, and the range between in doubt, its expiry moved by the hour, so the second row's timer would be late. New versions break the promise that keys keep theirs. So no single boundary is right, and each is worse than the refusal.
- **Not built.** A boundary for each partition would be right. It changes every checkpoint's time basis and every check of an expiry.
