# An outage started an acknowledged key's TTL again

**A key away from its batch's home began its TTL at the Resolve, which can come long after the receipt. It now counts from the commit.**

- **Found by** an independent test of the core, and by a check of recorded histories.
- **It showed** when a batch put two keys with a TTL of 5 s, and all nodes were then killed for 15 s. Afterwards one key was gone, and the other had 5 s to live.
- **Cause.** A participant added the TTL to the time of the entry that applied the put. The simulator's oracle assumed the same.
- **Fix.** Home's record keeps the time of the Decide, and each Resolve carries it, also when a restore settles the batch. The put's lifetime begins with its vote, which also gives it its version. So leaps and doubts treat it as a row of that moment. The commit's time then moves the start forward, as far as the participant's own time.
- **Why both.** The vote's time alone would shorten the TTL by the wait for other votes. Home's time alone is wrong if only one of the two logs has followed a leap.
- **Cost.** A vote that begins a TTL waits for the time check, which runs beside its replication. A first try checked before the Prepare, and cost a round trip. A new leader, or one whose time has leapt, answers such a vote's repeat with a conflict. A Resolve and a remote Decide's answer have up to 7 more bytes. There are two new commands and two new items of a checkpoint, under cluster version 7. An intent that an earlier release prepared still counts from its Resolve, since nobody checked its time.
- **Tests.** `late_resolves` in the simulator's scripted tests, and `a_batch_that_is_settled_from_checkpoints_keeps_the_time_of_its_commit`. The oracle now starts a TTL no later than its put's acknowledgement, and also judges rows that only conditions have seen.
