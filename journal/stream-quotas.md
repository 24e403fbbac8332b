# A stream's quota

**Decision. Each node compares a stream's size with its share of the quota, and lists the full streams in its pressure report. A batch's home refuses
the batch before anything is logged. A stream with no quota is full when it takes half of a disk that is over 75% full, if there is another stream.**

## The problem

On three nodes with `--disk-limit 500MiB`, one stream of clicks filled the disks, and every payment was then refused. No command or metric gave a stream's size.

## The options

None but the last was built. The reasons are argued.

| option | why not |
|---|---|
| Count bytes in the replicated state, and abort a batch there. | Replicas delete, compact and compress by themselves, so no size on disk is replicated. And an abort is final for its request ID, though a full stream passes. |
| A quota for each partition, like `retention.bytes`. | A disk fills by the sum. With 512 partitions and one hot merchant, a limit that spares the hot partition protects nothing. |
| Sum the exact size over the cluster. | Every node would report to every other for as long as any quota exists. A report is now sent only while a stream is full. |
| Delete the oldest events. | That is `--retention-bytes`, and it loses events that a ledger has yet to read. |
| A share for each node. | Chosen. It is exact when every node holds every partition. Otherwise a hot partition can be refused early. |

A partition refuses only if the stream is full on a majority of its replicas, as for the disk limit. One node with an old map or a small disk then stops nothing.
At first a replica that was down counted as having room. The simulator showed that on five nodes, stopping one then lifted the quota.

## The default

Nobody sets a quota on the stream that will run away, so there must be a rule for a stream with none.

- *A fixed part of the disk* would stop, at an upgrade, a cluster whose one stream rightly takes more.
- *The stream that grew most* needs a history, which a restart loses.
- *The largest stream* is often the payments, and would be stopped for another's growth.
- *Half of a disk that is 75% full* was chosen. Only one stream can be that, and the others keep the 10% up to the disk's own limit. Its cost: one large stream beside
  small ones is refused at 75% and no longer at 85%, unless that stream has a quota. A runaway beside a larger stream is stopped [by its growth](bugs/bug-2213-runaway-stream-with-no-quota.md). The status names both from 60%.

## Smaller choices

- The refusal travels as `near_limit` with two new fields, so today's libraries retry it as they should. Kafka gets the retriable code of a full disk: `POLICY_VIOLATION` would
  be clearer, but producers drop the record at once.
- The quota is among the stream's settings, so no stored layout changes.
- Sizes have a call of their own. The planner polls `NodeStatus` at 200 nodes a second, and 5,000 streams would add 50 KB to each answer.

## What a review found

- With more nodes than replicas, a node that held none of a stream had a share of 0, and so reported it as full for ever. It refused nothing, but the status and the alert were false.
- The default rule stopped a cluster's only stream at 75%, and so protected no other. With a tier it cut the room for an outage of the store. It now needs a second stream.
  So one stream can still stop tables, at 85%, unless it has a quota.
- Not mended, and only argued: compaction does not know of quotas. A full compacted stream waits for its usual pass.
- These held: a retry of a committed record batch on a full stream, and a processor whose dead-letter stream is full.
