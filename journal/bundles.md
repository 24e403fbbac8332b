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

## What it gains

Four `kafka-producer-perf-test` processes with `acks=all` wrote to 12 partitions on three nodes. All shared 16 cores, and a disk that other heavy work used. Kore was a quick build. Each case ran for 3 to 8 seconds, in
the order of the rows, so Kafka's JIT was still warming in the first ones, though it had a warm-up of 1.2 million records. The figures are MB/s, with one for each run.

| records | Kafka 4.4 | with `flush.messages=1` | Kore | p99 in ms: Kafka | Kore |
|---|--:|--:|--:|--:|--:|
| 1 KB | 117, 120 | 21 | 179, 204 | 1,758, 1,868 | 1,044, 977 |
| 100 B | 108, 104 | 22 | 119, 130 | 1,169, 1,230 | 1,066, 871 |
| 1 KB, `batch.size` 256 KiB | 298, 377 | 193 | 341, 364 | 724, 464 | 530, 897 |
| JSON of 0.9 KB, zstd, `batch.size` 64 KiB | 595, 596 | 361 | 534, 618 | 128, 184 | 137, 165 |

The JSON took 133 MiB for one replica in both systems. Kore's CPU time for it was 6.3 to 7.3 s, and Kafka's 8.4 to 8.6.

Runs twice as long, made once each and at different times, were less kind. Kafka did 206, 106, 497 and 765. Kore did 218, 129, 112 and 119 before bundles, and 133, 156, 213 and 642 with them, on a machine that was then
short of memory. So the last two rows do not show twice the rate of a Kafka that syncs, nor reliably that of one that does not.

With the data in memory, to leave the disk out, one run each gave these. The later build had other changes too.

| records | produce: before | after | one consumer catching up: before | after |
|---|--:|--:|--:|--:|
| 100 B | 111 | 118 | 301 | 225 |
| 1 KB, `batch.size` 256 KiB | 297 | 374 | 483 | 387 |
| JSON, zstd | 285 | 613 | 517 | 426 |

**The cost is a fifth to a quarter of a consumer's rate,** because the node now decompresses what it serves. Serving the producer's bytes would win that back for compressed topics.

## What a review found

No lost or doubled event. With each codec, on three nodes, record batches with a wrong count, a wrong codec, a cut body or 15 MiB of zeros were refused, and retries under another codec got the first offset.
What was accepted read back the same after a kill of all nodes, a trim inside a bundle, a replaced node with a tier, and a standby's promotion. The simulator now makes bundles, with `--bundles`.

The node counted a bundle as no bytes in its queues, which is mended. The sampler of hot keys does not see a bundle's keys.

In one profile of a consumer that caught up on zstd JSON, zstd had about 22% of the node's samples, copies in memory 10%, and checksums 4%. A read loads and verifies as many stored bytes as it is asked
for, though it needs a fraction of them. That and the copies are what could still be saved.

## Why long runs were slower

- **Leaders moved, and producers did not follow.** A follower forwarded without an error, and forwarded records make no bundle: a profile of zstd producers showed replicas decoding and compressing plain events. An idempotent producer now gets one error after each MiB that is forwarded. That gain was not measured alone.
- **The disk.** Each byte goes to a log and to a segment on three nodes, which here share a disk that is [a cache of about 13 GB](disk-footprint.md). Large record batches ran at 273 to 531 MB/s for eight seconds, and then mostly at 72 to 155. A default Kafka's writes stay in the page cache for much of such a run. This is not mended.

These are MB/s, with one figure for each run. Kafka's brokers were warmed for 12 s on the busy machine, and 15 s on the VM.

| | 100 B | 1 KB | `batch.size` 256 KiB | zstd |
|---|--:|--:|--:|--:|
| 16 cores of a busy machine: Kore before | 153 | 213 | 264 | 662 |
| Kafka | | 335 | 609 | 969 |
| Kafka that syncs | | | 194 | 532 |
| the same, with data in memory: `7e9ce451` | | | 489, 361 | 265, 342 |
| Kore before | | | 634 | 599 |
| Kore after | | | 524 | 1,106 |
| a 32-core AMD VM: Kore after | 301 | 350 | 417 | 1,110 |
| Kafka | 172, 155 | 180, 314 | 499, 609 | 1,125, 989 |
| Kafka that syncs | 22, 23 | 23, 25 | 233, 234 | 569, 439 |

On the VM, Kore wrote 1,632 MB/s to the disk for the large record batches, and Kafka 611 and 857.

Against `7e9ce451`, in one run of 3 s each with data in memory, a producer with one record in flight did 14,909 a second against 9,580. Four with batches of 1 KiB did 313,000 against 274,000, and a lone one 307 MB/s against 174.

## Reading ahead

A consumer has one fetch in flight to a broker, so it waited for each page to be decompressed. Now its connection reads the next pages into the cache as soon as it has sent a response, unless that was full or the disk has another reader.

| one consumer, MB/s, data in memory | `7e9ce451` | bundles | later: `7e9ce451` | with reading ahead |
|---|--:|--:|--:|--:|
| `batch.size` 256 KiB | 1,042, 953 | 591, 364 | 638, 699 | 763, 785 |
| zstd | 644, 684 | 511, 524 | 409, 454 | 687, 647 |

The machine was busier in the later sitting, so only neighbours compare. Loading and unpacking less than a read asks for (`195d2640`) was dropped unmeasured, because pages then differ from those of an uncompressed segment.
