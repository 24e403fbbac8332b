# Where a native group starts

**A join carries the member's start. If no other member reads the stream, the coordinator commits that start in the batch that admits the member.**

## The problem

Each library turned its start into offsets, joined, and then committed those offsets for the partitions that it was given. A first member that died between
the join and the commit held every partition until its session ended. A second member's `join` then returned with nothing committed, and a third committed its
own, later end. A script that kills the first member at that moment lost 20 of 40 events, in 5 runs of 5. A join that failed or was cancelled left the same state.

## The rule

1. The coordinator's node looks up what the start stands for, in each partition that has no committed offset (`api/group_start.rs`).
2. The coordinator keeps those offsets only if the member is the stream's first. A member that reads from the oldest event has no committed offset yet,
   so a later member's start would make it skip events. That holds after it has gone too ([bug 9314](bugs/bug-9314-later-start-skips-a-backlog.md)).
3. The group's store reads the offsets' rows, and adds the absent ones to the batch that saves the member, on the condition that they are still absent.
   No reply goes out before that batch has committed, so every join that returns has a durable start behind it.

The condition covers a member that has just left, or a Kafka transaction, which commits between the read and the batch. The coordinator then reloads, and the join is retried.

## Options

| option | why not |
|---|---|
| The library sends offsets with the join | Five libraries keep their look-ups. A member that joins again after its group was deleted sends offsets from long ago. |
| Store a start only when the group first names the stream | It needs no read. But a group that was reset in one partition, or that read other partitions before, would read the rest from the oldest event. |
| Keep the start in the group's row | A member's first commit expects the start in the offset's row, and would be refused. |
| A write that applies only to an absent row | It saves the read, but is a new kind of log entry, for something that happens once in a group's life. |

## What it costs

Members with different starts no longer each apply their own: the first one's holds. A group's first join takes one more read. Neither was timed.
The libraries lose their second way to commit offsets, and with it the race of [bug 443](bugs/bug-443-abandoned-start-in-java.md).

## What a second reader tried

- An offset that commits between the read and the batch stays, and the join is retried. A secured cluster resolves a time and the end for a member with the least rights. Both now have tests.
- On one node, a start at the end or at a time held in each of 32,768 partitions. With a group name of 240 bytes it did not, which was [bug 6004](bugs/bug-6004-start-too-large-for-a-batch.md).
