# A follower at its disk limit did not help deletes unless it saw the third replica down

**A follower that its leader needs at the disk limit lists the partition as full in its pressure reports.**

**How it showed.** The review of [bug 173](bug-173-behind-at-the-disk-limit.md) cut the third replica off from the leader alone. Deletes timed out for as long as that lasted.

**Cause.** The follower passes its limit only while the group refuses new data, and each node decided that by whom it could hear. The leader knew that it needed the follower, and nobody else did.

**Fix.** The follower's report, which is that of [bug 243](bug-243-senders-in-turn.md), has every node refuse the partition's new data. That also covers a third replica that is restoring.

**Test.** `deletes_commit_with_one_replica_cut_from_its_leader_and_one_at_its_disk_limit`, in `sim/tests/sim/catch_up_at_a_disk_limit.rs`.

**Cost.** New data is refused for up to a second after the third replica is back.
