# `--at latest` gave a backup of a lost history, for good

**A restore lacked every write since `trust-disk`, and exited with 0.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** The lost history had an `accept-clocks`, and a backup by hand at `follow`'s location.
- **Cause.** Cuts were ordered first by how often the clocks had been accepted, and that count went back with the disks.
- **Fix.** The cuts' dates and their positions in the log decide together. If they disagree, the nodes' wall clocks settle it, or [cluster time](bug-2553-latest-goes-by-a-lost-log.md) while those are in doubt.
- **Cost.** None.
- **Test.** `the_latest_cut_is_no_backup_of_a_lost_history_in_which_the_clocks_were_accepted`.
