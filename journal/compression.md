# Compression of stored events

**Decision. The event flush compresses runs of about 64 KiB of record batches with zstd at level 1. Each run is stored as one *packed* record batch, and a read
restores the original bytes. It is on by default.**

## The problem

Seven days of the main job's events are 136 TB over three replicas. With JSON and zstd producers, Kore wrote 20 times the bytes that Kafka did.

## The options

Only the last was built. The reasons against the others are argued.

| option | why not |
|---|---|
| Kafka's own compression of each record batch | A native record batch often has one event, which hardly shrinks alone. Today's libraries refuse compressed pages. It would run on a shard's thread. |
| Rewrite a segment once it is closed | Every byte is written twice, on a disk that is already the limit. A segment may stay open for 21 hours. |
| A compressed block for each index entry | Recovery, salvage and the salt would each need a second form. |
| A packed record batch | Chosen. To all three it is a record batch, so only reads, the search by time and two summaries had to learn of it. |

Replicas cut their runs at different places. That is harmless, because no packed bytes leave the store. For the same reason the tier's objects and backups are still
uncompressed: an object's name is the checksum of its bytes, and two versions of zstd may not give the same.

Damage now costs a whole run, and no longer one record batch. Replicas repair each other unless all are damaged within the same 64 KiB of events.

## Events that do not shrink

A run is kept only if it saves 30%. After one that does not, the segment leaves 32 times as much untried. So the main job, whose values are random, tries about 3% of its bytes.
In two profiles of the main job, zstd had 0.1% and 0.2% of the samples. The machine was overloaded in both, so no latencies were compared.
An append that must flush by itself, on a shard's thread, packs nothing.

## What was wrong at first

- The pause after a failure applied to runs of any size. A leftover run of one event failed, and so kept the next full runs from being tried. A backfill stored 127 KB
  where under 49 KB would do. The pause now covers only runs up to twice the size of the one that failed.
- The tier went by the size on disk to decide when an object is full, so compressed events waited for their span to end. It now also multiplies their number by the size of one.
- A quota counts events in memory at their full size, and a full stream gets no more events to make a flush due. So a stream that becomes full is written out.
