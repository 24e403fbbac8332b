# Kafka's errors, settings and large records

**An admin request gets the error that Kafka gives it, unless Kore cannot do what it asks, or Kafka's refusal protects nothing here. An event may have 4,000,000 bytes. Compaction keeps a partition's last record.**

## Admin requests

280 requests, most with one or two mistakes, went to one broker of Kafka 4.4.0 and to one node of Kore. Only the error codes were compared, and 94 answers differed. These were changed:

| request | now, as in Kafka |
|---|---|
| CreateTopics | "It exists" comes before any other mistake, because tools that make sure of a topic ignore only that. Settings come next, then the counts. |
| DeleteTopics, CreatePartitions, both AlterConfigs | A topic or a setting that is named twice is refused. Before, DeleteTopics deleted it. |
| Metadata, DescribeConfigs, both AlterConfigs | An impossible name gets `INVALID_TOPIC_EXCEPTION`, so a producer fails at once. |
| AlterConfigs | It can replace a group's settings. |
| OffsetDelete | It is refused while a member has any partition of the topic. |
| DeleteRecords | It goes by `cleanup.policy`, and not by whether records expire. |

55 still differ:

| case | why |
|---|---|
| Kore refuses replicas placed by hand, unclean elections, `min.insync.replicas` over a majority, and changes of a broker's settings. | It could not honour them. |
| Kore takes values that Kafka 4.4 refuses, such as a `segment.bytes` under 1 MiB, and names that differ only in `.` and `_`. | They do no harm here. |
| An empty name, a wrong setting for a missing topic, an OffsetDelete of nothing, a commit by a member of a missing group, an unknown endpoint type, and DescribeProducers for an impossible name | Only the code differs, or a request that does nothing succeeds. Nobody has needed them. |

## Large records

Kafka limits a record batch as it is sent, so a document of 3 MB that compresses well is stored. Kore refused any event over 1 MiB.
A second limit for Kafka's producers alone would need a flag in every batch, and a native program could not copy such an event. So the one limit rose to 4,000,000 bytes, which leaves a batch of 4 MiB room for a producer's row.
`max.message.bytes` may now have any value, since tools pass large ones without needing them.

## LogAppendTime

An event with no time of its own already shows its commit's time. So the setting only drops the producer's. Stored record batches go to consumers unchanged, so their type still says `CreateTime`.

## The last record

A quiet compacted topic lost its last record if that was a tombstone, and a loader that waits for the end offset never finished.
To stop purges one offset before the end would keep every tombstone of the last segment. To keep only the last, with its age running, would start a useless pass every two ages. So the last tombstone has no age until a pass finds a later event.
