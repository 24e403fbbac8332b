# Bug 294: a replica that was starting over filled a hole with lost events

**The events of a replica that is starting over are of no epoch. No peer reads them, and no peer fills their holes.**

**How it showed.** In the simulator, two replicas returned after two recoveries. One had diverged at the second, and had a hole among [the events that it keeps](bug-210-diverged-replica-drops-shared-events.md).
It filled that from the other, with events that the first recovery had lost, and kept them for good.

**Cause.** Its empty state is in epoch 0, so its store was marked with that, though the events were of epoch 1.

**Fix.** The store is marked `NO_EPOCH` until a snapshot or the log's first entry has said which events stay.

**Test.** `a_replica_that_is_starting_over_fills_no_hole`, in `sim/tests/sim/trust_disk_events.rs`.

**Cost.** Such a replica fills its holes only once it has its snapshot.
