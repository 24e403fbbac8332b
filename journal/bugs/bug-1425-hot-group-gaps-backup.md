# One hot partition gave the backup a gap at every point

**Only the instants of the bases could be restored.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** With 4 MB/s to one of 48 groups, on nodes of 1 GiB, there were 9 gaps in 25 s.
- **Cause.** Each group had an equal share of the memory for entries, though the others used none.
- **Fix.** The shares apply only while all of a node's groups together are over the budget.
- **Cost.** The budget may be passed by what comes in about 0.2 s.
- **Test.** `one_busy_group_may_keep_more_than_an_equal_share_of_the_memory_for_a_backup`.
