# Bug 391: a replica of a lost history ignored the only candidate, and `recover` did not end

**A replica hears a candidate that has committed in a later epoch, whatever its own membership says. `recover` counts on no vote that may be denied for that reason.**

**How it showed.** In a stress of [bug 205](bug-205-nobody-to-elect.md)'s fix, in 2 of 768 seeds. D replaced C, and then old disks of A and C were trusted, which had
forgotten that. B returned with the move in its log, and A was lost. B and C were a majority, but elected nobody. `recover` planned no rebuild, and waited in vain.

**Cause.** A replica ignores a candidate that is no voter by its membership, unless the candidate's commit index is past its applied index. Indexes of two histories
cannot be compared. B could learn that its own was lost only from a leader.

**Fix.** As above, in `node/src/replica/mod.rs` and `control/src/recovery.rs`. Within one history, a commit in a later epoch has a higher index too, so no vote changes there.
An uncommitted entry of a later epoch shows nothing, because a removed voter may have one. So if the candidate has restarted before it saved such a commit, the group takes `recover`.

**Test.** `a_replica_votes_for_a_candidate_that_only_its_lost_history_has_removed`, in `sim/tests/sim/trust_in_a_move.rs`, fails without either part.

**Cost.** In a group with no leader, `recover` may rebuild from the longest log where such a candidate was about to be elected.
