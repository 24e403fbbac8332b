# A leader did not notice that it needed its follower at the disk limit

**A leader counts out any voter that has not answered it for a second.**

**How it showed.** In seed 1208 of `sim/tests/sim/full_followers.rs`, one replica's disk was wiped while another was restoring at its disk limit. The partition never served again, and the empty
node was never admitted. Nothing was lost.

**Cause.** The follower passes its limit [only if its leader needs it](bug-173-behind-at-the-disk-limit.md). The leader went by the failure detector, which is only a hint. It misses a node that it has
not heard since it started, one that falls silent soon after a false alarm, and a replica that does not answer though its node does.

**Fix.** The leader also goes by the answers to its own heartbeats, once it has led for a second. [The follower's report](bug-246-needed-but-held.md) then has new data refused.

**Test.** That seed, and `deletes_commit_with_one_replica_that_does_not_answer_and_one_at_its_disk_limit` in `sim/tests/sim/catch_up_at_a_disk_limit.rs`.

**Cost.** None.
