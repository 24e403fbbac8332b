# The status did not say that a repair waited for room

**The status names the partitions that must leave a node, and that no other node has room for.**

**How it showed.** Since [bug 84](bug-084-repair-fills-survivors.md) such a repair or drain waits. The status only said that it was under way, for ever.

**Cause.** Only the planner compared sizes with limits.

**Fix.** The health check asks the planner's own code, with the same reports. The problem's kind is `no_room_to_move`. It is no fault by itself.

**Test.** `a_drain_that_waits_for_room_says_so`, in `sim/tests/sim/health.rs`.

**Cost.** None.
