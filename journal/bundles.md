# Bundles

**Decision. A Kafka record batch of 8 KiB or more goes through the log as one part, a *bundle*. Compressed records stay as their producer sent them, and the leader compresses
the others. A replica stores the bundle as it is, and only a reader unpacks it.**

## The problem

With zstd producers Kore had a sixth of Kafka's rate. The leader decompressed each record batch into events. Seven times the bytes were then sent to two followers, synced to three logs,
decoded three times and written to three segments. Each event was also a part of its own, with an offset in the stored receipt.

## The options

| option | verdict |
|---|---|
| Compress whole log entries | Not built. It would run on shards' threads, and each replica would still decompress, and compress again for its segments. |
| A bundle in the log, unpacked at its append | Not built. By estimate it costs 11 s of CPU for a gigabyte, against Kafka's measured 4. |
| A bundle in the log and in the segment | Chosen. |
| Serve the producer's bytes to Kafka's consumers | Not built. A stored record batch has its commit time as its base timestamp, and the compressed records are relative to the producer's. It needs a second read path. |

The leader still decodes every record, to check limits, timestamps and key placement, and for the digest that tells a retry. So no bundle that a replica cannot read enters a log.
A bundle has no form on the wire, so no client can make one. A node that does not lead forwards plain events. A transaction's records are staged as before.
