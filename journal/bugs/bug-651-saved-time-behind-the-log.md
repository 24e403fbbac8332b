# Bug 651: a saved time that is behind the log's holds new keys up

**A leader whose log is ahead of its node now tells the node, which takes the later time and the higher sums of leaps.**

**How it shows.** A lone node's system worker stalls while its shards commit, and then the machine loses power. A key that is put after the reboot, with the
stop in doubt, is found after its TTL. The simulator's seed 10026720 showed a key of 50 ms after 1.2 s, before a later change of that seed's run.

**Cause.** The system worker saves the time, so the node goes on from the start of the stall. The log's time is later, and never goes back. So it stands still until the
node's has reached it. A peer with a later saved time ends that, and so does a stop that is believed.

**Fix.** The node goes on from the log's time, as a disputed leap. The same message closes a worse case, which the simulator's seed 5100322 found at `950cedd2`. A node believed a stop,
logged it, and lost power before any peer had heard. The others believed a shorter stop. The log's stopwatch then stayed 0.7 s behind theirs, so its events looked that much older.

**Test.** `a_thread_that_stalls_until_a_power_cut_prolongs_no_later_key`.
