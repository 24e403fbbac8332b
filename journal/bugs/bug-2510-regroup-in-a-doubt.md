# A backup that was taken in a doubt cannot be restored to other Raft groups

**This is fixed, by [no-time-no-service](../no-time-no-service.md). No new backup has a doubt. An earlier release's is still refused.** The test is `a_backup_of_a_restored_cluster_without_ntp_is_restored_to_other_raft_groups`. The rest of this entry is from before that.

- **Found by** a review of the documented limits.
- **How it showed.** The restore failed, and said why.
- **Cause.** Each group tells the rows from before the stop by one version, and versions of different groups have no order. A merged group has room for one such boundary.
- **What was tried.** A unit test merged groups whose boundaries were 100 and 200, and then accepted a stop of an hour. A row of version 160 is from after the stop in one group, and from before it in the other. With the higher boundary it aged by the hour, so the first row would end early. With the lower, and the range between in doubt, its expiry moved by the hour, so the second row's timer would be late. New versions break the promise that keys keep theirs. So no single boundary is right, and each is worse than the refusal.
- **Not built.** A boundary for each partition would be right. It changes every checkpoint's time basis and every check of an expiry.
