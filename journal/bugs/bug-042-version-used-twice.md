# Bug 42: a row version was given out twice after a restore

**A restored partition begins a new epoch, so its row versions go by the clock and none is given out again.**

**How it showed.** Two restores of one backup gave out the same versions. So did a restored cluster before and after a
`recover`, if the old cluster had used `trust-disk` in the last twelve days. A compare-and-set with the version of a lost
write then committed.

**Cause.** A restore added a constant to the versions. That is the same each time, and it put them ahead of the next epoch,
which then skipped nothing.

**Fix.** The constant is gone. A replica whose log has only the restored state begins an epoch before the first election.

**Test.** `two_restores_of_one_backup_give_out_different_versions`, in `cli/tests/cluster/backup.rs`.

**Cost.** A restored cluster's terms and versions are about 2 x 10^15, as after `trust-disk`. They rely on its clocks not
being behind the old cluster's last epoch.

**Review.** The test fails if a restored partition begins no epoch.
