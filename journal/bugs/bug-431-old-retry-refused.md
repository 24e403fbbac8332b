# Bug 431: a late retry of an earlier record batch was refused, and the Java client stored it again

**If the producer's row is too old to list a record batch, the node looks for its records before it refuses them.**

**How it showed.** At cluster version 2, a relay dropped the answers to three idempotent producers, and then kept them away for longer than the ID window. Each retried the
first of its record batches in flight, and got `OUT_OF_ORDER_SEQUENCE_NUMBER`. The Java client numbered them anew, and 39 records were stored twice. librdkafka stopped with a fatal error.
The same could follow an upgrade, or the restore of an older backup.

**Cause.** [Bug 71](bug-071-false-duplicates.md)'s fix refuses whatever the row does not list, and before cluster version 3 that is all but the last record batch.
It was taken for a cost in availability. But a client takes that refusal to mean that nothing was stored.

**Fix.** The search starts at the first event that is as new as the records, by the index of producers' timestamps, so the size of the partition does not matter.

| the records, with their timestamps | the answer |
|---|---|
| are there | success, with an offset as in [bug 311](bug-311-offset-never-kept.md) |
| are not, and no event from their time is missing | `OUT_OF_ORDER_SEQUENCE_NUMBER` |
| may have been deleted or compacted away, or the search runs out of time | `REQUEST_TIMED_OUT`. The client keeps their numbers, and in the end reports an unknown outcome. |

KafkaJS gives a retry new timestamps, so it is refused as before. It fails the `send`, and does not repeat it.

**Test.** `a_late_retry_of_an_earlier_record_batch_from_before_version_3_is_not_refused`, in `cli/tests/cluster/kafka/producing.rs`. In the case above, all three clients now store each record once, and get its offset.

**Review.** An independent review found bugs [485](bug-485-missing-records-taken-for-never-stored.md) and [486](bug-486-skipped-record-batch-acknowledged.md) in this fix.

**Cost.** Such a retry reads the events since its records were made.
