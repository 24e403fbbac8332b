# Bug 425: a learner that ended unseen was promoted just as it was replaced

**A leader promotes only a learner that has answered within a second, and nobody replaces such a learner.**

**How it showed.** A learner had caught up, and its machine rebooted without its volume. The empty directory was admitted, and the leader promoted the learner before its own map said so.
If the new voters had no majority without that node, the partition had no leader until `kore cluster recover`, even once the volume was back.

**Cause.** Admission went by the leader's report, which did not bind the leader. [Bug 423](bug-423-incoming-voter-retired.md) covers only a process that is seen to end.

**Fix.** A replica reports the learners that it could promote with no further message from them, or whose promotion may be in its log. Admission waits while the old member is one of them.
So the member is either promoted, and bug 423's rule keeps its place for its real disk, or it has to speak again first. Its process has ended, so only a message that was delayed for over a second could do that.

If the disk is really lost as its node becomes a voter, the new voters may have no majority, just as if it were lost a moment later. `recover` then loses nothing.

**Tests.** `a_learner_that_is_promoted_while_its_volume_is_late_is_not_retired` and `a_learner_that_has_fallen_silent_is_not_made_a_voter`, in `sim/tests/sim/restarts/`, each fail without one half.

**Cost.** An empty directory replaces a learner up to a second later. A replica's status has one more field.
