# One stuck replica failed a backup with a short stall timeout

**With `--stall-timeout` under ten seconds, one hung or full disk failed every backup.**

- **Found by** the simulator.
- **How it showed.** The backup said, wrongly, that no replica of a group had written a checkpoint.
- **Cause.** It waited ten seconds for the other replicas, and its deadline came first.
- **Fix.** At the deadline, one checkpoint of each group is enough.
- **Cost.** None.
- **Test.** `a_fixed_set_of_runs_with_backups_passes`, whose stall timeout is now four seconds. Its present seeds also pass without the fix.
