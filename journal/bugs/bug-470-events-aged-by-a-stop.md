# Bug 470: an event that is stamped just after a reboot is aged by the stop before it

**How it showed.** In run 3875 of [the check of promises](../runs/check-of-promises.md), two machines of four lost power for 9 s, and started together. All clocks were right. For half a second, puts
reported an expiry that was 9 s too early. Events of that moment were deleted 3 s later, before their stream's retention had passed.

**Cause.** The two heard each other's heartbeats first. Neither knew the time, so they served with the stop [in doubt](bug-061-guessed-stop.md), by the time at which they had stopped. Then a peer told
them the true time. That leap moves lifetimes, but retention allowed only for the leaps that an operator makes. So the events seemed older by the whole stop.

## Fix

**Rebooted nodes wait for the time.** The wait of [bug 328](bug-328-stop-believed-too-soon.md) covers that run, but only stops of up to 30 s. A rebooted node now also waits
up to 3 s before it doubts a longer stop, if any node is unheard. So commit times and reported expiries are usually right. No wait is enough, because the same nodes must serve if the others are gone.

**Retention goes by the partition's log.** A leader logs a doubt before it stamps any event in it, and logs the leap that ends it ([bug 58](bug-058-leaps-of-cluster-time.md)). So every replica knows of the doubt before
it has those events, whatever its own node has heard. The state gives the event store an `EventClock`, which stretches the retention age, `min_lag` and the tombstones' age.

- While the log is in doubt, events age only by the log's time, which gets an entry every second.
- The leap that ends the doubt does not count until one retention period after it, as with an operator's.
- The sum of those leaps is in the checkpoint, so a snapshot and a backup have it too.
- After a restart, the store may have events from a doubt that the replay has yet to reach. Until it has passed them, their stream ages only up to the time of the checkpoint or the last `Retime`.

**Two waits begin by a node's time, and not by a log's.** They are a tombstone's wait for its purge, and an unused Kafka group's for its deletion. Neither now begins while the node doubts a stop.

Heartbeats could have spread a second `SkippedTime` instead. But a replica that ran on might then get the events first, and one node's absence would delay retention everywhere.

Below cluster version 3 a log cannot hold a doubt, so only the wait protects events until an upgrade is finished.

## Tests

`an_event_is_not_aged_by_a_stop_that_ended_just_before_it` and the four after it, in `sim/tests/sim/retention.rs`. In the store, `a_stop_in_doubt_ages_neither_a_tombstone_nor_an_event_that_must_lag` and
`after_a_restart_events_age_only_as_far_as_the_replay_has_come`. `a_wait_for_a_purge_does_not_begin_while_nodes_doubt_a_stop` has a doubt that no log holds.
No test has a Kafka group in a doubt.

## Cost

- After a stop of all machines for over 30 s, service returns up to 3 s later if a node is still down, or if some nodes are not neighbours.
- Until one retention period after a doubt, the partition's events are kept longer by the sum of its leaps. A leap that an operator makes to end a doubt counts twice. Limits in bytes are not affected.
- In a doubt, no tombstone is purged and no Kafka group expires. A partition that is in doubt and has no leader ages no event.
