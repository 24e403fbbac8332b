# Bug 591: a replica whose log was truncated after a restart keeps no state for a backup

**This is open. A backup can give up, and says so. Nothing is lost, and no backup is wrong.**

**How it shows.** In the simulator's seed 70322867 of `--backups`, one of 25,000. With the cluster well and idle, a backup retried for a minute, and gave up with
`no replica of partition 5 has the state at the cut`. That partition had one replica. While it was moving, its leader's disk hung. The leader sent entries 417 to 519 to the learner, and died before
it had synced or committed any. The learner had restarted with them. It truncated them in the next term, and became the only replica.

**Cause.** Since the fix of [bug 263](bug-263-replayed-cut.md), a replica keeps nothing for a Cut that was in its log when it started. It tells those by their index: `recovered_to` is where the log ended at the start, or on probation.
A later truncation does not lower it. So new Cuts, here 438 to 449, are taken for replayed ones until the log has grown past its old end.

Writes to the partition end it, and so does another restart. Each try of a backup adds one entry, and takes five seconds. Any other replica that has the state serves the backup,
so with three replicas the bug only leaves it fewer to fall back on.

**Why it is open.** It was found after the last change to the server had been checked. `recovered_to` could be kept from passing the end of the log. With that line, the seed passes, and so does the test's backup.
It has had no review, and a mistake there would bring back bug 263, in which a backup lacks events.

**Test.** `a_replica_whose_log_was_truncated_after_a_restart_keeps_the_state_at_a_cut`, in `sim/tests/sim/backup.rs`, is expected to fail. `a_truncated_replica_that_has_restarted_again_keeps_the_state_at_a_cut` shows the remedy.

**Fixed** with that line: the replica lowers `recovered_to` to the end of its log.
