# Routing keys

**The decision.** A key is hashed whole, as Kafka's Java client hashes it. A table key or a chosen request
ID that should lie elsewhere has a separate routing key, which is part of its identity (`be56503`).

## The problem

We had borrowed Redis's convention: if a key held `{braces}`, only what lay between them was hashed. We
guessed that ordinary keys have none. But keys in Kafka are often JSON. An independent review found that
184 of 200 such keys went to one partition natively and to another from a Kafka producer, which loses
their order. Keys that begin with one schema, as Kafka Connect's do, all went to the same partition.

## The options

These were argued, and only the last was built.

| option | |
|---|---|
| A rarer marker in the key | Binary keys can hold any marker, so the fault would only be rarer. |
| Braces for table keys, and none for events | A JSON key's row and its events would part, and rows would still crowd one partition. |
| A routing key that only chooses the partition | `balance` under two routing keys would be one row if they shared a partition, and two if not. |
| **A routing key that is part of the identity** | The same program means the same on any cluster. |

A routed key is stored behind a byte that no text has, a length and its routing key. Other keys are stored
as they are, unless they begin with that byte, so the usual batch allocates nothing more.

Events got no routing key. They can already name a partition, as Kafka's records can, and a second way
for one key to reach two partitions is what we set out to remove.
