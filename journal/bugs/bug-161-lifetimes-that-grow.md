# A leap of cluster time prolonged lifetimes that began before it

**A leader that was paused alone moves no lifetime, a counter's version says on which side of a stop its lifetime began, and a restore keeps a stop in doubt.**

A [Retime](bug-058-leaps-of-cluster-time.md) must move the lifetimes that began after a stop or a pause, and no others. In three cases it moved older ones, which then outlived their TTLs.

**Keys that were put just before a pause.** A leader does not know when its pause began, so it moved all that it had written since heartbeats last confirmed its time. But since
[bug 160](bug-160-woken-leader.md) a follower checks the time of each lifetime, and that check is right unless the follower was paused too. So a leader that learns of its pause now
begins a round of ReadIndex. If every follower that has checked its time meanwhile says that it ran through the pause, nothing moves. If one was paused too, has restarted or
does not answer first, the lifetimes move as before: see [bug 162](bug-162-paused-majority.md).

**Counters that were added to during a stop in doubt.** Versions tell the older rows from the newer, and an add gave an older row a new version. While a stop is in doubt, an add to an
older row now takes an odd version, and every other write an even one. Versions have gaps anyway. A set of such rows would have needed memory, and a place in every checkpoint. Making the
adds wait would have stopped every counter that has a TTL until an operator came.

**A backup during a stop in doubt.** The restored cluster took the backup's time for certain, though that left the stop out. The backup now says that its time is only a lower bound.
The restored cluster begins in doubt, as after a power cut, and older keys age by the whole stop when the clocks are accepted.

The tests are `a_key_that_is_put_just_before_one_machine_is_paused_does_not_outlive_its_ttl`, `an_add_does_not_keep_a_counter_from_ageing_by_a_stop` and
`a_cluster_that_is_restored_from_a_stop_in_doubt_is_in_doubt_too`. The simulator's check of timers now lets only those move that were set while some node was in doubt.

A woken leader logs nothing for one more round trip. Such a restored cluster needs `accept-clocks`. [Bug 230](bug-230-two-stops-in-doubt.md) is what a second stop does.
