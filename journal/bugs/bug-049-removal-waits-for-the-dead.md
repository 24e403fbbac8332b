# Bug 49: the removal of a voter waited for a dead member

**A control voter that is drained or removed leaves even if the only spare is dead: the group shrinks to three voters.**

**How it showed.** Of six nodes, one was dead and held nothing. `kore cluster remove` of a voter was accepted, and waited
without end.

**Cause.** The planner counted the dead member as a reason to keep five voters, and then found no spare.

**Fix.** If an operator has sent a voter away and too few nodes are available for the present number, it plans three. The
group grows again when it can.

**Test.** `a_voter_is_removed_although_the_only_spare_is_dead`, in `control/tests/rules.rs`.

**Cost.** None.
