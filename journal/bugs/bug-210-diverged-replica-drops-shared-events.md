# Bug 210: a replica that had diverged destroyed the events that both histories share

**A replica that has diverged keeps its events up to the last entry that its leader has too.**

**How it showed.** By reading, and then in two stories. The trusted replicas lacked old events. The one that had them returned
with a few lost entries, and discarded everything. If it was leaving the group, it kept its events, and nobody could read them
(the rest of [bug 41](bug-041-trust-during-a-move.md)).

**Cause.** A replica knew at which entry the histories part, but not at which offsets.

**Fix.** A partition records its streams' next offsets whenever its log enters an epoch, and keeps the last four such records. A
replica that starts over leaves its events in place if it has applied the entry before the gap, and names the gap in its empty
checkpoint, so a restart changes nothing. When the snapshot comes, it drops the events from the recorded offsets on. It also forgets
its start offsets, which a lost deletion may have raised. A leaving replica gets the records with its leader's history, and does
the same. See `node/src/shard/shared_events.rs`.

It still drops a stream's events if it cannot show that they are the leader's: if the trusted log ended with an entry that it
never committed, if it has compacted them against lost events, if its disk is full, or after more than four epochs.

**Test.** `a_replica_that_has_diverged_keeps_the_events_that_both_histories_share`, in `sim/tests/sim/trust_disk_events.rs`, and
`leaving_replicas_that_have_diverged_still_supply_the_events_that_are_shared`, in `sim/tests/sim/after_recovery.rs`. Both fail without
the fix. The store's part has a test in each of `history.rs` and `compaction.rs`.

**Cost.** A replica that starts over frees the disk of its events only once it has its snapshot. A checkpoint has up to four more
offsets for each stream. The fix needs cluster version 3.

**Review.** The first test passed without the fix: the simulator had filled the holes from the replica that was cut off. That replica is now down,
the test checks that the others lack the events, and it fails without the fix.
