# Bug 9809: the planner's polls took detours

**The planner asks each member directly.**

**Found by** the full CI, after the fix of bug 9800.

**How it showed.** A node that the control leader could not reach was no longer recorded as silent.

**Cause.** The planner shared the call by which the status asks a member.

**Fix.** It has a call with no detour, and so judges as it did. Whether a detour should count there has not been weighed.

**Test.** `a_leader_that_the_control_group_cannot_hear_is_listed_as_a_broker`.
