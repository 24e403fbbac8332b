# Bug 420: a replica that a clone had passed over formed a majority with its original

**Votes, snapshots and the appends that change the membership list the holders' epochs. So every later leader has fenced the original.**

**How it showed.** In scripts against the fix of [bug 381](bug-381-kept-replica-misses-a-clone.md). A partition was moving from H to I, and I was cloned. The clone did not wait for H, which was leaving. The next
move kept both. One claim then had two winners: one at the clone, and one at H and the original. A leaving learner did the same. A random test of clones amid moves and old maps showed it in 5 runs of 600.

**Cause.** Only a learner was told the epochs. A leaving voter that stays is never a learner, and a learner that has caught up needs no further message to become a voter.

**Fix.** Only a leader counts the original towards a quorum, so it is the leaders that must have fenced it. A majority of the voters met the clone when it found the latest leader, with no change of membership under way.

- A later leader in that membership has a vote from one of those, and saves the vote's epochs before it counts.
- A leader in a later membership has made that change as a leader, or got it from one, as an entry or in a snapshot. So has any voter that could tell the original of it.
- A replica lists the holders by its own map. So a process whose disk may be a copy counts a response only if that lists it.

This is argued, and not model-checked. It replaces three rules of bugs [282](bug-282-original-and-a-new-voter.md) and 381: a learner's appends list no epochs, a copy does not wait for the replicas that are coming, and a new
replica counts a peer that has yet to hear of it. Their tests still pass.

**Rejected.** A copy could wait for every leaving voter. But if one is dead, its successor could then not change machines before the move ends.

**Tests.** In `sim/tests/sim/identity.rs`, each rule has one that fails without it alone: `a_kept_voter_forms_no_majority_with_the_original_of_a_clone`, `a_kept_voter_that_installs_a_snapshot_forms_no_majority_with_a_clones_original`, `a_kept_voter_that_comes_to_lead_forms_no_majority_with_a_clones_original` and
`a_leader_elected_by_an_old_map_forms_no_majority_with_a_clones_original`. Also `a_kept_learner_forms_no_majority_with_the_original_of_a_clone`.

**Cost.** Some 20 bytes for each holder in those messages. A node drops one that names an epoch that it has yet to save. So a candidate that has not met a peer's latest process, while its voter has, loses one election.
