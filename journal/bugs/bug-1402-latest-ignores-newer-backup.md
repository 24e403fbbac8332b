# `--at latest` ignored a newer backup

**A backup by hand lost to any older cut of a continuous backup.**

- **Found by** an independent test of backups.
- **How it showed.** `follow` was stopped, and a last backup had 51 rows. `restore --at latest` gave one row, and no warning.
- **Cause.** `Repository::at` looked at backups by hand only if no base was old enough.
- **Fix.** It takes the later of the two cuts, by the cluster's own time if both are of one cluster.
- **Cost.** None.
- **Test.** `the_latest_cut_is_that_of_a_backup_by_hand_until_a_later_point_is_stored`.
