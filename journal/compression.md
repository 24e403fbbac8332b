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

## What a review found

Both faults came from code that took a stored size for a bound on the events' size.

- Startup unpacked a whole extent of an open segment at once. After 450 MB of zeros, a node with a limit of 256 MiB took 1 GB to start. It now unpacks one run at a time.
- A rewrite, by compaction or a lowered retention, could be far larger than its input. With one event in 25 random, the pause after a failure turned 90 KB of bundles into 1,329 KB.
  With compression turned off there was no bound: the index filled, and its last entry then covered the rest of the file, which each read of that part loaded whole. By argument, 4 GiB would
  have overflowed the index. A rewrite now tries every run, joins index entries in pairs when it must, and compresses in any case beyond twice a segment's size.

A trim and a new history inside a run held, and so did repair among three replicas that were each damaged in another run.

Of `--tier` seeds 0 to 239, seed 220 fails, and is not mended. A rival object is stored 15 s into the 30 s in which the tier must come to rest, and the next inventory is due just too late.
In a diagnostic run that waited on, the tier came to rest 0.4 s after that limit. Since fixed: a leader deletes its own upload as soon as a rival is listed.
