# Bug 495: an event that is stamped just after a pause is aged by that pause

**A replica now ages an event from when it first had it, whatever its commit time says. That is open for a replica that restarts or installs a snapshot afterwards, which has only the commit time.**

**How it showed.** One replica of three was down, and the leader's virtual machine was paused for 30 s. As it woke, it stamped an event with its old time. The stream kept events for 18 s, so the
acknowledged event was deleted at once. The same happened if the followers could not reach each other, or if the only follower that was left woke from a pause.

**Cause.** A follower [checked its leader's time](bug-160-woken-leader.md) only for some commands. But every event gets the time of its entry, and retention went by that alone.
That the time itself is too early is [bug 496](bug-496-commit-time-after-a-pause.md).

## Fix

Retention may be late, so the rule is on the deleting side, and costs no round trip. It was in the event store, holds for `min_lag` too, and changes no format.

- **Once a second, the store notes where each log ends.** A segment ages from the first note that covers it. The note has the furthest time that the node knows to have been reached, which a woken peer cannot hold back.
- **A node that finds a pause of its own moves its last notes,** by the leap. It also [allows for that pause](bug-471-events-aged-by-a-pause.md) as before.
- **Events from before the node's start go by their commit times,** whether it finds them, replays them or gets them from the leader. So do those that a snapshot skips. A restart or a restore therefore keeps nothing longer.

Bug 496 has since added a check of the time before every entry. That misses a paused majority, and a pause just after the check. We considered having the log confirm each event's time afterwards.
That would reach every replica, but needs a new entry about once a second in each partition, and a change of format.

## An estimate that was undone

At first, what a replica found at its start or backfilled aged from the end of the next segment, or else from then. So after one ordinary restart, it kept a segment more than its peers for a whole retention period,
which made [bug 497](bug-497-starts-that-differ.md) common. An idle stream, or a restored one, could keep its events for twice their age, against what the documents say (bug 498). That was a bad trade for so rare a case.

The notes of a log whose events were deleted on request before they had been written were also never dropped (bug 499). Neither bug was in a release.

## Tests

`an_event_is_not_aged_by_a_pause_of_its_leader` and the five after it, in `sim/tests/sim/retention.rs`. Each checks that every running replica keeps the event for its age, and then deletes it.
In the store, `each_segment_ages_from_the_arrival_of_its_last_event` and the two after it, and `an_event_lags_from_its_arrival`.

For 498, `a_replica_that_restarts_or_is_replaced_keeps_an_event_no_longer` and `what_a_replica_finds_replays_or_backfills_ages_from_its_commit`. For 499, `a_log_that_is_trimmed_before_it_is_written_keeps_no_old_marks`.

## Cost

- Events are kept up to a second longer.
- A replica that was cut off or paused, and catches up from the leader's log, keeps the events that it got late longer by that delay. The size of that log bounds them.
- A log takes 16 bytes of memory for each segment, and for each second in which it got events that it has yet to write.

Limits in bytes are not affected.

## What is open

A replica that has restarted since an event's commit time, or that skipped the event with a snapshot, can still delete its copy early, by up to the pause. The other replicas keep theirs, unless the same holds for them,
and it [serves a read of that offset](bug-497-starts-that-differ.md) from them. A read from its oldest event starts later.

A pause that a leader has logged is still allowed for, as is a node's own last one. The test is `a_pause_ages_no_event_after_a_restart`, which is expected to fail.

What is left to try is to save each segment's note with it, and to send it with a backfill. Both change a format.
