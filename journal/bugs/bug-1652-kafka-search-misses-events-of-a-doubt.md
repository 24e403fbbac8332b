# Kafka's search by time missed events that were dated in a doubt

**The search also takes the first event with no creation time that a native read from that time gives.**

## How it showed

The fix of [bug 1110](bug-1110-read-from-a-time-misses-events.md) covered native reads only. All machines rebooted with no NTP, and an event with no creation time was acknowledged. ListOffsets for a time just before that passed the event, so a consumer that sought there never got it.

## The cause

The event's timestamp is its commit's date, which is early by the stop. The search went by timestamps alone.

## The fix

The second search runs only for a time that a doubt covers, and only up to what the first has found.

## The cost

For such a time, the answer's timestamp can be before the one that was asked for. To miss events was worse.

## The tests

`kafkas_search_by_time_finds_the_events_that_were_dated_in_a_doubt`, in `cli/tests/cluster`.
