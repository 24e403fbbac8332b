# Bug 495: an event that is stamped just after a pause is aged by that pause

**A replica now ages an event from when it first had it, whatever its commit time says. That is open in one corner: a replica that restarts or backfills must estimate that time.**

**How it showed.** One replica of three was down, and the leader's virtual machine was paused for 30 s. As it woke, it stamped an event with its old time. The stream kept events for 18 s, so the
acknowledged event was deleted at once. The same happened if the followers could not reach each other, or if the only follower that was left woke from a pause.

**Cause.** A follower [checks its leader's time](bug-160-woken-leader.md) only for some commands. But every event gets the time of its entry, and retention went by that alone.
That the time itself is too early is [bug 496](bug-496-commit-time-after-a-pause.md).

## Fix

Retention may be late, so the rule is on the deleting side, and costs no round trip. It is in `storage/src/events/arrivals.rs`, holds for `min_lag` too, and changes no format.

- **Once a second, the store notes where each log ends.** A segment ages from the first note that covers it. The note has the furthest time that the node knows to have been reached, which a woken peer cannot hold back.
- **A node that finds a pause of its own moves its last notes,** by the leap. It also [allows for that pause](bug-471-events-aged-by-a-pause.md) as before.
- **A later commit bounds what a replica finds at its start, or backfills.** To age all that from then would keep up to twice the events after every restart. But heartbeats tell a woken node the time in about 0.3 s.
  So such a segment ages from the end of the first one that is at least 5 s later, if that was before the note.
- **The end of an idle stream has no later commit.** It ages from the note, but from no later than a day after its commit, or one retention age if that is more. Or a node that restarts often would never delete it.

We considered a check of the time before every entry, which would slow every write of a healthy cluster, and misses a paused follower. We also considered having the log confirm each event's time afterwards.
That would reach every replica, but needs a new entry about once a second in each partition, and a change of format.

## Tests

`an_event_is_not_aged_by_a_pause_of_its_leader` and the four after it, in `sim/tests/retention.rs`. Each checks that every running replica keeps the event for its age, and then deletes it.
In the store, `each_segment_ages_from_the_arrival_of_its_last_event` and the four after it, and `an_event_lags_from_its_arrival`.

## Cost

- Events are kept up to a second longer. Those that a replica gets late from the log are kept longer by that delay.
- For one retention period after a restart or a snapshot, a replica keeps about one more segment of each log. The last segment of an idle stream can stay for a whole period more.
- A log takes 16 bytes of memory for each segment, and for each second in which it got events that it has yet to write.

Limits in bytes are not affected.

## What is open

A replica that has restarted since it got the event, or that has backfilled it, can still delete its copy early in these cases. The other replicas keep theirs, unless the same holds for them.

- The next segment ends with too early a time as well, though 5 s later. The leader found its pause in steps, or [a paused majority](bug-162-paused-majority.md) kept [its time](bug-331-time-of-a-paused-machine.md) for that long.
- No later segment exists, and the pause was longer than a day and than the retention age.

A pause that a leader has logged is still allowed for, as is a node's own last one. The test is `a_pause_that_was_found_in_steps_ages_no_event_after_a_restart`, which is expected to fail.

What is left to try is to save each segment's note with it, and to send it with a backfill. Both change a format.
