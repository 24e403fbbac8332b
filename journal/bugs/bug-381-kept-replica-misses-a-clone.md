# Bug 381: a replica whose move was undone formed a majority with the original of a clone

**A leader's appends and snapshots to a learner list the holders' epochs, and the learner saves those before it takes the message.**

**How it showed.** In a script against the fix of [bug 282](bug-282-original-and-a-new-voter.md). A partition moved from C to D, and C had ceased to vote but still held its replica. B was cloned, and C went on reaching the
original. The move was then undone. One claim had two winners: one at A and the clone, and one at C and the original.

**Cause.** A clone does not wait for a leaving replica, which may be dead. And C had kept its log and had not restarted, so it had no probation in which to hear of the clone.

**Fix.** Every new voter is first a learner, and must take an append or a snapshot as one. The fast path comes only after that. This is argued, and not model-checked.

That left out a replica that never ceased to vote, and a learner that had caught up. The fix of [bug 420](bug-420-passed-over-and-kept.md) has replaced this one.

**Rejected.** If a clone waited for the leaving replicas, a dead one would keep it on probation, and the move could never finish.

**Test.** `a_leaving_replica_that_is_kept_forms_no_majority_with_the_original_of_a_clone`, in `sim/tests/sim/identity.rs`, fails without the fix.

**Cost.** A byte in each Raft message off the fast path, and some 20 bytes for each holder in an append to a learner. The learner drops an append that names a new epoch, and gets it again after the next heartbeat.
