# The first writer settles how a stream's keys are placed

**A stream's keys are placed either by Kore's hash or by Kafka's producers. The first writer to choose settles which, in the map, and a writer that disagrees is refused. Ten misplaced records are not yet a choice.**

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

A stream's first keyed write needs one entry of the control group. After that each keyed event costs three look-ups in the map. That was not measured.

## Stray records

At first one misplaced record settled a stream. So `echo k:v | kcat -P -K:` on a new payments stream made every native keyed batch invalid, until an operator altered it.
No rule can accept that record, accept the native event of its key, and keep the two in order. These were argued:

| option | what it gives up |
|---|---|
| A stream that is created natively starts as `hashed` | Default librdkafka, Sarama and kafka-go producers are refused on any stream from `kore stream create`, though no native writer may ever come. |
| Only native batches settle such a stream | One `kore stream append --key` then stops a producer that has run for months. |
| Remember the misplaced keys, and refuse only those | The refusal moves from the first batch of a deployment to one merchant's payment at any later time. |
| **Count misplaced records in the map, and settle at the eleventh** | Up to ten records, all from before the stream's first native keyed event, are not ordered with native events of their keys. |

Ten is a guess at what a person types. A program passes it at once, with at most ten more entries of the control group. A record batch that is tried again may be counted twice, which only settles the stream sooner.
