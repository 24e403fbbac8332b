# Bug 321: a leader that was paused as a doubt ended shortened lifetimes

**A leader counts a follower's age of the log only as far as its own time has caught up with that follower's.**

**How it showed.** A key was put during a stop in doubt. Its leader was paused, a follower failed, and the clocks were accepted. The key expired early, by nearly the rest of the pause.
`sim/tests/sim/lifetimes.rs` met this in 2 runs of 1,600, when it was made to accept the clocks during its pauses.

**Cause.** By the fix of [bug 236](bug-236-pause-in-doubt.md), the leap is the new time, less the time and the age of the log's last command. The age had the whole pause. But the leader had its
new time from a heartbeat that was sent early in the pause. So the leap was too short.

**Test.** `nor_does_it_end_such_a_key_early`, in `sim/tests/sim/clocks_accepted.rs`. The fix costs nothing.
