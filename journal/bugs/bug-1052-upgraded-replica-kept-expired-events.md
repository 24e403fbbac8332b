# After an upgrade, a replica that had been down kept expired events for ever

**A leader with no event left logs its end as the start offset, once all before it must have expired.**

**Found by** an independent test of [logged sizes](../logged-sizes.md). No release had it.

**How it showed.** A node was down while the earlier release expired all events of a stream. After the upgrade it kept them in the four partitions that it did not lead, and readers got them again.

**Cause.** The earlier release logged no start offset. The leader had no segment to expire, and a follower no longer deletes by itself.

**Fix.** The leader no longer has those events' dates, and the retention may have been raised. So it takes them for as young as the newest event of any stream on the partition, as of when it first finds the log empty.

**Cost.** If other streams write to the partition, that replica keeps the events for one more retention. A new leader waits again.
Events that only a limit in bytes had removed elsewhere stay on it until the stream's next expiry. That breaks no promise, since a retention is the least that is kept.
Logging the leader's own start would remove them, but the earlier release may have moved that wrongly, and that replica then has the last copy.

**Test.** `a_leader_logs_the_expiry_of_events_that_an_earlier_release_deleted_only_here`.
