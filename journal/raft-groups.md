# Many partitions to a Raft group

**The partition stays what users see, and the Raft group becomes the unit of state. A new cluster's 512 partitions share 48 groups.**

## The problem

An update of the main job is five commands. With 512 groups nearly each was an entry of its own, and an update took 30 messages between nodes.
The profile was flat. The build of `7e9ce451` had 1.6 times the capacity with `--partitions 48`, and 1.8 times with 12. But partitions are also a
stream's parallelism and the place of every key, so users cannot simply have fewer.

## Options

| option | verdict |
|---|---|
| Fewer partitions by default | It limits consumers to 48, and can never be undone. |
| 512 state machines behind a few shared logs | Argued, not built. It saves the messages, but the state stays scattered, and every rule about checkpoints, snapshots, probation and cuts must be made again for a log with several states. |
| **One state machine for each group, with several partitions in it** | Chosen. Raft, recovery and the commit keep every rule, with "group" for "partition". |

Each has a type, and `Layout` is the only converter. So the compiler found nearly every place where one had stood for the other.

## What had to learn of partitions

| state | how |
|---|---|
| offsets, stream locks, start offsets | They are by stream and partition. Partition *g* is always in group *g*, and the old forms of a command, a lock and a row mean that one. So old logs, intents and checkpoints need no rewriting. |
| rows | One table holds a group's rows. The ordered index sorts by partition first, and a table counts its rows by partition. A table for each partition would cost a second hash on every access. Filtering a shared index would make a scan read each row eleven times. |
| change streams | A change goes to the partition that its key hashes to. |
| chosen request IDs | A digest cannot be hashed to its partition. So 16 of its bits now are the partition, where a generated ID has it. That costs no byte, and leaves 111 bits of hash. |
| consumer groups | There is one coordinator for each Raft group, so its slots and its epoch row cannot collide. Its partitions pool their slots. |
| Kafka's producers and transactions | Their stored keys already have a routing key. |
| heat | It is counted by partition. By group, every home would pass the threshold, and turn to remote coordinators. |
| admission | Queues are by partition. One partition gets at most three quarters of its coordinator. |
| the event store | Unchanged. The shard gives it one effect for each partition. |
| the clients' protocol | Unchanged. The server repeats placements and leaders for each partition. A refusal names the partition that was asked for, because the libraries correct only the route that is named. |

## The default

It is 48, or three for each node if that is more. Then three nodes can grow to forty, and each still leads a group. The leaders are uneven there: eight
nodes lead two. That number is argued from the runs above, and was not tuned. It [saves 15% of the CPU](runs/timing-of-shared-groups.md), where 12 groups save 29%.

## What it costs

- A snapshot, a checkpoint's rewrite and a move are eleven times as large, and a node needs room for the largest.
- A hot partition shares its log and its thread with ten others.
- A group that loses its majority takes eleven partitions with it.

## Wrong guesses

The split of the types was to keep the simulator's trace hash. It did for 33 of 40 seeds, with one item of the checkpoint held at its old number.
Two messages now name a partition beside each stream, which probably explains the other seven. That was not shown.

## What was missed at first

- A node's status named only each group's first partition. A program that knows only partitions took the other 464 for lost, and the old `recover` offered to rebuild them. It now repeats each entry, without the counts.
- Every batch of a consumer-group coordinator queued with its Raft group's first partition, so a flood there refused the consumer groups of ten others. Each now queues with its own partition.
- The detector of torn batches remembered 1,024 intents for a group, where it had that many for each partition.

These attacks found nothing: about 380 of the tests on real processes, with their clusters forced to three groups; Kafka's real clients on twelve partitions in two;
an old client through two failovers; and the replacement, under load, of the leader of one group of 890 MB.
