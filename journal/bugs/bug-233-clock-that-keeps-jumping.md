# Bug 233: a leader whose wall clock kept jumping served no read

**After a jump of the wall clock, a round of ReadIndex waits only until heartbeats have been exchanged since it began.**

**How it showed.** One node's wall clock jumped forward more often than it exchanged heartbeats. Its partitions answered no get, and ran no batch that depends on the time, while that lasted.

**Cause.** By the fix of [bug 162](bug-162-paused-majority.md), a jump may be a sign of a pause, and every round waited for heartbeats from after the latest one. But a pause
after a round has been checked changes no answer of that round.

**Test.** `a_leader_whose_wall_clock_keeps_jumping_serves`, in `sim/tests/sim/clocks.rs`. The fix costs nothing.
