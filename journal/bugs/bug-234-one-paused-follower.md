# Bug 234: one paused follower prolonged lifetimes, if the leader failed

**A new leader moves lifetimes by no more than the log's last command can have been behind.**

**How it showed.** A key was put. One follower was then paused for 30 s, and the leader was killed. The key outlived its TTL by 30 s.

**Cause.** By the fix of [bug 162](bug-162-paused-majority.md), a new leader moves the lifetimes at the end of its log if any node of its quorum was paused then. The old leader may have been
paused too, and have begun them after it woke.

**Fix.** The other follower had had the put since before the pause. Each replica now knows how long it has had its log's last command, and says so in its answers to ReadIndex.
That gives the latest true time at which the command was made. A replica that has restarted counts from its start, so after a restart of all the others the lifetimes move as before.

**Test.** `one_paused_follower_prolongs_no_lifetime_though_the_leader_dies`, in `sim/tests/sim/clocks_paused.rs`.

**Cost.** An answer to a ReadIndex is about 8 bytes longer.
