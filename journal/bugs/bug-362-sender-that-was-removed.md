# Bug 362: a follower waited for a sender that its group had removed

**A sender that lacks the entry that is asked for, and has no leader, says that it is behind, even in the middle of a transfer.**

**How it showed.** Seed 44002134 of the simulator, with `--compaction`, at `cc71f1e1`. A voter was still restoring 30 s after the last fault,
and so its partition's move did not finish.

**Cause.** The follower had dropped its backlog, and needed a later checkpoint. Its sender had been removed from the group, so it would never
get those entries. But once a transfer had begun, it answered only that its checkpoint was not ready. That answer is accepted for up to 80 s.

**Fix.** As above. The receiver then turns to the next sender after its usual timeout of two seconds.

**Test.** `a_sender_that_is_behind_and_has_no_leader_is_not_waited_for`, in `sim/tests/sim/catch_up.rs`, fails without the fix.

**Cost.** A transfer starts again if its sender lacks entries and has no leader for two seconds.
