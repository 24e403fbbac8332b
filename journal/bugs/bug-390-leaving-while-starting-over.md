# Bug 390: a replica that left its group while starting over destroyed the shared events

**A replica that is starting over keeps the events that both histories share, even if it leaves the group before it has a snapshot.**

**How it showed.** In a review of [bug 294](bug-294-starting-over-in-epoch-0.md), and then in the simulator. The trusted replicas lacked old events. The one
that had them had diverged, and had no room for a snapshot, so it was moved to another node. It then deleted their last copy.

**Cause.** A leaving replica keeps the events that its state has published, if the leader's history continues from that state. Every history continues from an
empty state, which has published none. So the events that [bug 210](bug-210-diverged-replica-drops-shared-events.md)'s fix had left in place were dropped.

**Fix.** Such a replica goes by the gap at which it diverged, as it does when a snapshot comes. See `node/src/shard/shared_events.rs`.

**Test.** `a_diverged_replica_that_leaves_while_starting_over_keeps_the_shared_events`, in `sim/tests/sim/trust_disk_events.rs`, fails without the fix.

**Cost.** None.
