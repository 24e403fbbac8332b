# Replicas that all failed to read a checkpoint as they started all discarded it

**Fixed. A starting node discards what it cannot read only once a replica of every group has started.**

**Who found it.** An independent test of the core.

**How it showed.** Reads of one checkpoint kept failing on every replica while it started. The rows were gone when reads worked again.

**Cause.** Recovery relied on peers, and asked none.

**Fix.** At its first read that keeps failing, a starting node asks which members have started. Unless the rest are fewer than a group's replicas, it waits 20 s and stops.
That covers the map and open segments of events too, and replaces the special case of [bug 1700](bug-1700-failed-read-deletes-checkpoint.md) for a node with no peer.
Setting the file aside was not built: the log would be trimmed meanwhile, and the file alone is then too old.

**Cost.** If three nodes start together, each with a sector that is bad for good, an operator must give up the sector of one.

**Test.** `a_checkpoint_that_no_replica_can_read_at_its_start_is_kept`.
