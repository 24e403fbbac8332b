# In a doubt, `--at latest` went by the log of a lost history

**An export had the lost rows and lacked the new ones, and exited with 0.**

- **Found by** an independent test of the fix of [bug 2502](bug-2502-latest-is-of-lost-history.md), which caused it.
- **How it showed.** An old disk was put back on a rebooted machine with no synchronised clock. The lost history had a later term, and a backup by hand at `follow`'s location.
- **Cause.** With the wall clocks in doubt, the position in the log outvoted the dates, though cluster time agreed with them.
- **Fix.** Cluster time stands in for wall clocks that are in doubt. That leaves [bug 2554](bug-2554-latest-of-a-long-lost-history.md).
- **Cost.** None.
- **Test.** `in_a_doubt_the_latest_cut_is_no_backup_of_a_brief_lost_history`.
