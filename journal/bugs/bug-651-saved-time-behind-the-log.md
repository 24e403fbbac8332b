# Bug 651: a saved time that is behind the log's holds new keys up

**This is open. Keys are only late, by at most the stall.**

**How it shows.** A lone node's system worker stalls while its shards commit, and then the machine loses power. A key that is put after the reboot, with the
stop in doubt, is found after its TTL. The simulator's seed 10026720 showed a key of 50 ms after 1.2 s, before a later change of that seed's run.

**Cause.** The system worker saves the time, so the node goes on from the start of the stall. The log's time is later, and never goes back. So it stands still until the
node's has reached it. A peer with a later saved time ends that, and so does a stop that is believed.

**Option.** After a reboot, a node could go on from the latest time in its logs, if that is later than the saved one.

**Test.** `a_thread_that_stalls_until_a_power_cut_prolongs_no_later_key`.
