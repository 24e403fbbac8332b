# Topics that change while they are in use

**Decision.** A topic's settings and its number of partitions are in the map, and change by compare-and-set. The
start offset that DeleteRecords raises is a row on the topic's own partition.

The options below were argued, and only the chosen ones were built.

## The problem

Kafka's users create topics by using them, change their retention, add partitions, and delete records. Kore could
do none of that. Spring's first send to a new topic blocked for a minute, and Streams' repartition topics would
have grown for ever.

## Settings

Tools such as Terraform compare what they set with what they read back, so the map keeps a topic's settings as they
were written, beside the retention that they amount to. If a native client changes the retention, the settings that
are shown follow it. IncrementalAlterConfigs edits what it read, so the change names the stream's revision, and is
worked out again if that has moved. Without this, two edits through two brokers would undo each other.

A topic that is made on first use has one partition, as in Kafka. Kore's own default, all 512, would give a group
that follows 64 such topics more partitions than it may have.

## Deleting records

| where the start offset lives | |
|---|---|
| In the leader's event store | A failover or a new disk brings the records back. |
| In the map | Each Streams application deletes every 30 s, and every change sends the whole map to every node. |
| In a new kind of command | It needs its own way through the leader, the checkpoint and the API. |
| **In a row of a built-in table** | Checkpoints, snapshots and backups carry it unchanged. Other writes pay one comparison. |

The start offset can now fall inside a record batch. The event store had assumed otherwise in three places, one of
which would have skipped the rest of that record batch when the log was replayed.

## Adding partitions

A batch's home depends on its stream's number of partitions, so a client with an old map and a node may now disagree
about it. The node then says `not_leader` for a partition that the client did not ask about, and the client would
have retried the same node until its deadline. It now refreshes its map. A retry that goes to another home is still
applied once, because a request ID's partition depends on the ID alone.

## The topic of offsets

Lag monitors read `__consumer_offsets`, and two of franz-go's tests need it to exist. Listing an empty topic would pass those tests, and mislead every monitor. A record in the batch of each commit would be exact,
but would add an event to every native batch that commits an offset. So coordinators poll their groups and publish the differences, and only once somebody has asked for the topic. No real monitor was run against it.

## Offsets that expire

A coordinator counts ticks and has no clock, and leaders change more often than weekly. So it writes the time at
which it first saw a group unused into the group's row, and any member or commit clears that in its own batch.
Native groups are exempt. Their consumers commit offsets together with their effects, and would repeat a week's
payments.
