# Only a handler makes a dead letter

**A processor gives up on an event only when its handler says so. Every other failure is retried for ever, while that partition
waits, and the heartbeats tell operators of it. A letter has its whole event, and by default never expires.**

## The problem

A processor gave up after five attempts, or three crashes. With the default policy, a bank that refused connections for 4 seconds
made a dead letter of a payment, and its refund was then posted. That happened in three runs of three.

To keep outages from counting, each library watched its client's calls, announced its handler's calls to the coordinator, and made
a process's handlers take turns. Each guess had a hole: bugs [1320](bugs/bug-1320-kills-of-hanging-handler.md),
[3550](bugs/bug-3550-another-tasks-calls-block-a-bad-event.md) and [3552](bugs/bug-3552-second-client-hides-an-outage.md). Those entries show
pairs of histories that a library cannot tell apart. None of the guesses covered an outage of anything but Kore.

## The rule, and its price

The handler gets the attempt's number and the last error, so a program that wants a limit writes it, and knows what it counts.
An event that can never succeed now blocks its partition until somebody acts, and one that crashes its process needs `kore group reset`.
Neither loses anything silently: if retention deletes the waiting events, the processor stops with `OffsetDropped`.

The options below were argued, and not measured against each other.

## One kind of failure

There was an error for "something that I need is down". It rewound all of a member's partitions, and told only the log. So did a commit
that met a full stream or a partition with no leader. Now these take the path of every failure: bisect, pause one partition, report.

- *Keep that error, to skip the bisection.* In an outage the calls fail whatever their size, so bisection costs nothing that was to be had. And
  without it, one event whose bank is down holds up the events of all the others.
- *Keep outages out of the attempt's number.* That is the old guess again. It would cover Kore's outages and no others, and so invite handlers to trust the number.
- A batch of unknown outcome is a failure too. If it did commit, the retry finds that the offset has moved.

## Showing retries

Each heartbeat lists the member's retries, and the coordinator keeps the last list in memory. That takes no write and no new request, and a
new coordinator has it within a heartbeat. Committing it with the offsets would have survived a crash, but needs a commit in the very outage that it reports.

A crash or a hang reports nothing, and the alert on lag waits for 10,000 events. So a second alert fires when a group's lag has not fallen for ten minutes.
It misses a hung member while the group's other members make the lag rise and fall, but the coordinator then moves that member's partitions.

## Letters that do not expire

| option | why not |
|---|---|
| Refuse a stream that expires. | Every program that creates its stream with the defaults would stop, also where the library can mend that. |
| Refuse only the first letter. | The mistake would show weeks later, in an incident. |
| Let the node change the retention. | A user who may only write to a stream could make it keep its events for ever. |
| Change the default of seven days to for ever, with the client's own rights, and refuse without them. **Chosen.** | Seven days that somebody chose look the same. That errs towards keeping. |

## Large letters

A letter used to omit an event that left no room for its headers, and the event then expired with its stream. Refusing such a letter would block
the partition with no way out for the handler. Two events for one letter would change what readers count. So the six headers of a letter
do not count towards an event's limits, and no library checks sizes. Only a letter of a letter can still be too large, and is then retried like any failure.
`kore stream replay` still reads the old letters.

## Stored rows

A group's row could end with its crashed calls. They are ignored when it is read, and gone when it is next saved.

## A second reading

**The Rust processor could retry a committed event for ever** (bug 6103). A batch of unknown outcome had committed, and the handler then failed for its effects, as a check of funds does. So no later batch was sent, to be aborted as `OffsetMoved`.
Each retry now reads the committed offset first, as the other four libraries already did. It keeps the events that it has read ahead unless that offset has moved.

Changing a retention of seven days is a guess, since the map does not say whether somebody chose it. It stays, because it only keeps more, and a flag in the map would still be missing for every older stream.

A group's retries count towards its coordinator's memory, but only once they have come: about 300 bytes for each partition that is failing.
