# One wrong reading of the clock ended restores to a time

**After three seconds a day ahead, every later point was dated tomorrow.**

- **Found by** an independent test of backups.
- **How it showed.** `--at` gave the cut from before the fault, no base was taken, and the lag stayed 0 with the cluster down.
- **Cause.** Dates never fall, and the lag and the bases went by them.
- **Fix.** A clock that is over ten seconds ahead of the nodes' is not believed. The lag and the period of the bases go by the monotonic clock.
- **Cost.** Dates that are already ahead stay so, with a warning, until the clock reaches them.
- **Test.** `a_promotion_leaves_one_site_with_one_history_in_a_fixed_set_of_runs`, which fails with the mutant `cut-dated-ahead`.
