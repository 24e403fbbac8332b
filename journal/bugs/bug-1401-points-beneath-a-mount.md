# Restore points were stored beneath an unmounted volume

**After a remount no later point could be restored, while the lag showed a second.**

- **Found by** an independent test of backups.
- **How it showed.** A volume was unmounted for seven seconds. `--at latest` failed until the next base, and `list` showed one span.
- **Cause.** The store made its directories again on the bare mount point, and a missing claim passed for ours. `backup create` had the same fault.
- **Fix.** A write counts once an older object has been found, and then the new one. `list` follows the chain of points. A `follow` that finds it broken at its start takes a base.
- **Cost.** About four more small requests for each point, and one listing for each backup.
- **Test.** `a_promotion_leaves_one_site_with_one_history_in_a_fixed_set_of_runs`, which fails with the mutant `point-not-confirmed`. Also `a_window_ends_before_a_missing_point_and_the_next_follower_takes_a_base`.
