# An export after a pause succeeded, and its import ended keys early

**An export of rows with a TTL fails if its own clock, or a node that ran on, shows that cluster time is behind.**

- **Found by** a test of the known limits, on real processes.
- **How it showed.** Two machines of three were paused for 45 s. A key was then exported with an expiry from before its put.
- **Cause.** Only the median of the nodes' wall clocks could put the expiries in doubt.
- **Fix.** A node that [was set back](bug-3108-paused-majority-sets-the-rest-back.md), and whose synchronised wall clock bears out its old time, says so in its heartbeats. That marks scans and backups. `kore table export` also compares cluster time with its own clock.
- **Test.** `an_export_fails_if_only_its_own_clock_shows_that_cluster_time_is_behind` and `a_node_that_ran_through_a_majoritys_pause_puts_the_expiries_in_doubt`.
- **Cost.** An export fails on a machine whose clock is over 10 s fast. A power cut while a node suspects a pause needs `accept-clocks`.
