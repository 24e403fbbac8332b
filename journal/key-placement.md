# The first writer settles how a stream's keys are placed

**A stream's keys are placed either by Kore's hash or by Kafka's producers. The first writer to choose settles which, in the map, and a writer that disagrees is refused.**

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

A stray record can still settle a new stream before its first native keyed event. That event is then refused, with the command that mends it. Remembering the few keys that a producer has misplaced, and
refusing only those, was argued: it moves the refusal from the first batch of a deployment to one merchant's payment at any later time.
