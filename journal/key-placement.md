# The first writer settles how a stream's keys are placed

**A stream's keys are placed either by Kore's hash or by Kafka's producers. The first writer to choose settles which, in the map, and a writer that disagrees is refused. A producer's first eight misplaced keys are settled one by one.**

## The problem

librdkafka hashes keys with CRC-32 by default, and Kore with murmur2. On a stream of four partitions, a default producer put 18 of 20 keys on another partition than a native batch did.
Each of those keys lost its order, and nobody was told. But a stream that only Kafka's producers write must take any partitioner, as Kafka does.

## The options

These were argued, and only the last was built.

| option | why not |
|---|---|
| Move the record to its key's partition | The producer's response names a partition and an offset, and its sequence numbers belong to that partition. |
| Check every stream that was created natively | How a stream was made says nothing of who writes it. |
| Remember each key's partition | That state has no bound. |
| A claim in a row on each partition | A producer's first record would need the partition of its key's hash as well as its own, again after each restart of the node. |
| Let a native batch always win | Where a producer came first, the native event overtakes its key's earlier records, and nobody may ever be refused. |
| **One setting for each stream, in the map** | |

## The details

- A record that is on its hash's partition chooses nothing, and nor does a native event that names its partition or has no key.
- A stream from before this setting may have native writers that must not be refused after the upgrade. So only a native batch settles it.
- After partitions are added, producers hash by the old number for minutes. The map keeps the last four numbers, and a record may match any of them.
- A writer that has to choose is not served while its node's map shows the stream as open. At first it waited a second and then went ahead, so that a healthy partition never needed the control group.
  With that group down, both kinds of writer were then acknowledged for one key on two partitions, and the producer's claim could win afterwards and stop native batches that were already flowing.

## The cost

A stream's first keyed write needs one entry of the control group. After that each keyed event costs five look-ups in the map. That was not measured.

## Stray records

At first one misplaced record settled a whole stream. So `echo k:v | kcat -P -K:` on a new payments stream made every native keyed batch invalid, until an operator altered it.
No rule can accept that record, accept the native event of its key, and keep the two in order.

| option | what it gives up |
|---|---|
| A stream that is created natively starts as `hashed` | Default librdkafka, Sarama and kafka-go producers are refused on any stream from `kore stream create`, though no native writer may ever come. |
| Only native batches settle such a stream | One `kore stream append --key` then stops a producer that has run for months. |
| Count misplaced records, and settle at the eleventh | Order. This was built (`0613ba64`), on the wrong guess that ten records typed by hand need none. But they may as well be a program's first ten, and the fault suite requires that no key is ever split. |
| **Remember eight misplaced keys in the map, and give only those to the producers** | Native events of such a key are refused until an operator alters the stream. If it is a real merchant's, that may show long after the deployment, and not at its first batch. |

Eight is a guess at what a person types. A program passes it at once, with at most eight more entries of the control group.
