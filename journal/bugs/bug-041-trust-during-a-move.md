# Bug 41: a correct `trust-disk` during a move stranded old events

**A replica that is leaving its group learns of a new epoch from the leader, and goes on serving its events to the new
replicas.**

**How it showed.** The new replicas voted, and were still fetching old events from those that were leaving. After a power cut
and a truthful `trust-disk`, the backfill never went on, and a fetch of an old offset failed.

**Cause.** A hole is filled only from a store that has entered the reader's epoch. A leaving replica gets no more entries, so
it never did.

**Fix.** A leader whose log has a gap sends its committed term history to the holders that are not in the group. One whose
state is in that history drops any stored events beyond its state, and marks its store with the new epoch. If it applies
another entry, the mark goes back. For a leaving replica that has entries which the group has lost, see [bug 210](bug-210-diverged-replica-drops-shared-events.md).

**Test.** `trusting_disks_during_a_move_strands_no_events`, in `sim/tests/sim/after_recovery.rs`.

**Cost.** Five small messages a second to each leaving replica, in a group that has ever begun an epoch.

**Review.** An independent reading tried a late history from an earlier leader, a restart of the leaving replica, and one that
rejoins. Each sets the mark again from its state. A leaving replica that has lost its checkpoint drops its events with the rest.
