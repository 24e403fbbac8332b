# Bug 235: a follower that restarted forgot its pause

**A node saves its last pause in the write-ahead log, with its time.**

**How it showed.** A leader and a follower were paused together for 30 s. The leader woke, put a key and failed. The follower learned of its pause, and restarted before
the next election. The key expired 30 s early.

**Cause.** The next leader moves such lifetimes if a follower names the pause, by the fix of [bug 162](bug-162-paused-majority.md). That record was only in memory, while the corrected time was saved.

**Test.** `a_follower_that_restarts_remembers_its_pause`, in `sim/tests/sim/clocks_paused.rs`.

**Cost.** The record needs cluster version 3. It takes about 50 bytes with each heartbeat, until the clocks are next accepted.
