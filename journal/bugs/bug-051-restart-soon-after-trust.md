# Bug 51: a restart soon after `trust-disk` needed the operator again

**A replica that has discarded a diverged log does not count as having lost data.**

**How it showed.** Both other replicas had discarded their copies, and the trusted node restarted before either had its
snapshot. It took them for a majority that had lost data, and waited.

**Cause.** An empty log counted as lost, however it had come to be empty.

**Fix.** A replica that is starting over answers that it is complete, and gives as the end of its log the entry that the
group's log is known to reach. A plan for a recovery still takes it for incomplete.

**Test.** `the_trusted_node_can_restart_while_the_others_start_over`, in `sim/tests/sim/trust_disk.rs`.

**Cost.** None.
