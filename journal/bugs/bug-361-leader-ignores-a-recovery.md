# Bug 361: a leader that could not commit ignored the order to rebuild

**A leader obeys the order if it has no quorum without lost nodes and restoring followers.**

**How it showed.** Seed 39205416 of the simulator, with `--compaction`, at `6129e6fd`. `recover` gave the same order for a minute.

**Cause.** One voter was lost, and another was restoring from a slow disk. A restoring replica votes and answers heartbeats, but does not
count towards a commit. So the third was elected, never served, and never stepped down. The plan saw that the partition had no
majority, and chose that replica. But a replica that had a leader ignored every order. The command so waited for the transfer, and
failed each time if that could not end.

**Fix.** As above. Its followers consent, since it is their own leader that asks. Of equal logs the plan chooses the leader's, because a follower
still ignores an order. A leader has every committed entry, so this rebuild loses nothing.

**Test.** `a_leader_whose_quorum_is_restoring_obeys_an_order` and `a_leader_whose_quorum_is_restoring_obeys_an_order_beside_a_complete_follower`, in `sim/tests/sim/lost_majority.rs`,
fail without the fix.

**Cost.** None.
