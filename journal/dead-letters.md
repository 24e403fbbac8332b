# Retries, dead letters and static members

**A failing event is found by bisection, retried in place while its partition is paused, and then appended to a
dead-letter stream in the same batch as its offset. All of that is in the client. Only static membership and
the count of crashes need the coordinator.**

## The problem

An independent review ran the exactly-once loop of `docs/groups.md` with one event whose batch was always
aborted. The loop retried it 1,200 times in 8 seconds, said nothing, and held up every partition of that
member, because one batch had the offsets of them all. A member that crashed also waited 10 seconds for its
own partitions, and up to 41 in a crash loop.

The choices below were argued, and not measured against each other.

## Where an event waits

| option | order within a partition | cost |
|---|---|---|
| Retry in place, and pause the partition. **Chosen.** | kept until the event is a dead letter | The partition waits for the backoff. |
| Move it to a retry stream for each delay, as Spring Kafka can. | lost at the first failure | More streams and consumers to run. |
| Have the server count deliveries, as Kafka's share groups do. | none | State for each event in the log. |

A refund that overtakes its payment is worse than a partition that waits for a second. Attempts are counted in memory.
An event that crashes the process was at first never given up on, so the coordinator now [counts crashes](bugs/bug-270-crashing-event.md).

## How the event is found

A handler gets many events, because a batch may write a key only once, and a ledger must first add up each
account's payments. So a failure does not say which event caused it. One event for each batch would always say,
but would cost a commit for each. Bisection costs nothing until something fails, and then about twenty commits
and calls of the handler for one event in 500. It also splits a batch that was only too large.

## What is not an attempt

If an outage counted, a minute without a leader or a mistyped table would move a whole stream to the dead
letters. So a failure is the event's only if the handler says so, or if the batch was aborted or invalid for
what it contained.

## Replay

Appending a dead letter to its original stream gives it to every group again, and a mailer would send a second
receipt. A header that names the one group was rejected, because Kafka's consumers would ignore it. So the
operator must name the target.

## Static members

A process that joins with a known instance name gets a new member ID and a new generation. The owner rows then
fence its predecessor exactly as they fence any replaced member, and no new rule of commit was needed. Reusing
the member ID would have let two live processes both pass the fence.

Instance names are stored after the end of a group's row, where a version that does not know of them stops
reading. So the format on disk did not change.

## Evidence

`dead_letters::each_event_has_its_effect_or_its_dead_letter_while_nodes_and_members_fail_under_load` kills and
freezes each node, and kills members and replays, with a client timeout of 150 ms. In one run 32,190 events had
their effects once and in order, and 2,610 were dead letters that were replayed once. In the simulator, the second
native member is now static.

Failing events are slow to get past. Each costs several commits, one after another. Of that test's events 7.5% fail,
and its load did not wait for the members. At first each retry also opened the member's tail again. With a fifth of a
core, the members then did not clear their backlog in the test's 60 seconds, in five runs of five. Now a paused
partition's pages wait in the client, up to 16 MiB (`client/src/group/read_ahead.rs`), as Kafka's consumer keeps them.
The same test then passed on a fifth of a core in two runs of two, which took 58 s and 64 s in all.
That was too close to its limit, so the test now [bounds the failing events](runs/review-of-test-changes.md) in the backlog.
