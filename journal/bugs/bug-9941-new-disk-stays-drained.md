# The runbook for a slow disk left the node drained

**A replacement inherits a drain only while that has replicas left to move.**

- **Found by:** an independent test of the fix of [bug 9018](bug-9018-replacement-ends-a-removal.md), which caused it. No release has it.
- **How it showed:** After `kore cluster drain` and `kore cluster replace`, the status was healthy, and the new member never got a replica.
- **Cause:** It inherited even a drain that had ended.
- **Fix:** The replacement of a drained node is active.
- **Test:** `a_replacement_inherits_only_a_drain_that_has_replicas_left`.
