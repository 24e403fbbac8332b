# Logged sizes

**Decision. Only a partition's log moves a start offset. Its leader measures each event once and logs the size, and limits and quotas go by those sizes
on every replica, standby and restore. An event that was not measured as first stored counts as zero.**

## The problem

Each copy applied retention to its own stored bytes. Those depend on who compressed the events, on whether they are in the tier, and on whether compaction has run.
So a move, a restore, the tier, a standby and a rejoin each deleted events that the settings kept. See bugs 1000 to 1002.

## The options

Only the last was built. The reasons are argued.

| option | why not |
|---|---|
| Count the uncompressed size, which is fixed at the commit. | Every existing limit would keep less, by up to a hundred times. |
| Copy stored bytes as they are. | Backups and objects of earlier releases are uncompressed. It does nothing for compaction. |
| Let the leader decide by its own disk. | A leader that is a copy would spread its mistake to all. |
| Log the sizes. | Chosen. |

## The rules

- **Sizes are a short list.** Old ranges are merged while they have at most a sixteenth of the bytes after them. So any later limit is met to a sixteenth, and
  20,000 measurements left under 250 ranges.
- **Every stream is measured,** a limited one after each flush, and any other once it has grown by a sixteenth, from 64 KiB to 4 MiB. Otherwise a limit that is set later would count little.
- **Only a segment that was written from the log is measured.** Two bits of its file's number say so. Events in a copy, in an earlier release's file, in a hole or only in the tier are logged with no bytes, and the status names their stream.
- **Every size that cluster version 7 logged is read as zero.** Its layout stays, so old entries are accepted or refused as they were.
- **A limit deletes nothing of a compacted stream,** and counts no event before the last compacted segment once compaction is turned off.
- **A quota counts the lesser of the stored and the logged bytes.** Compacted segments and an earlier release's count what they take. The disk limit, and the rule for streams with no quota, count the disk.
- **Copies are compressed whatever that saves,** so that they seldom need much more disk than the originals.

## The estimates, and why they went

Cluster version 7 estimated what it had not measured. It compressed samples of a copy, scaled sizes to fit the limit, asked the other replicas after an upgrade, and counted a compacted stream's live keys
by how well their neighbours were compressed. Each estimate had a producer that beat it: bugs 3301, 3350, 4000, 5103, 5500, and then [5100](bugs/bug-5100-lower-limit-goes-by-an-estimate.md) and
[5501](bugs/bug-5501-sample-misses-unpacked-bundles.md), which had no fix. A copy has the same bytes however well its original was compressed, so no estimate is safe. Zero is.

These options were rejected by argument.

| option | why not |
|---|---|
| Keep the sizes that version 7 marked as exact. | It gave settled estimates the same mark, and merged the two. Bug 5501 would stay. |
| Count as zero all unmeasured events that a node finds at its start. It needs no mark on a file. | Every rolling restart would leave uncounted what the leaders had in memory, so a quota would leak at each one. |
| Save in a file of its own how far a node has copied. | It needs a sync before each backfill. A file's number is in its name and its header, for free. |
| Count an earlier release's files as zero for a quota too. | A full stream could take its whole quota again, and for good if it never expires. A quota deletes nothing, so too great a size loses nothing. |
| Count compacted segments for a quota by their logged sizes. | A pass can come before the measurement, and its keys would then never count. |

## What an independent test found

It found [two sizes that were still guessed](bugs/bug-6051-sizes-that-were-still-guessed.md), and [a quota that could block a limit](bugs/bug-6052-quota-blocks-a-once-compacted-stream.md).

- **On three nodes,** a stream with a limit of 1 MB went through the upgrade from cluster version 7, a kill of each node, the replacement of each disk, a standby and its promotion, under writes. No partition that had lost events kept under the limit,
  and each was back within 20% of it after 1.2 limits of new events. All 174 backups that ran meanwhile passed.
- **`kore bench orders --keep-bytes 512KiB`** on 8 partitions, through a rolling restart, held each node's events under 6.3 MiB over 97,801 verified updates.
- **With `--tier-after 2s`,** the status named the stream again after the kills. By reading, a segment can be evicted between its write and the next measurement. That only keeps more, and only in the tier.
  An eviction that waited for the size would end it, but would make a full follower wait for its leader's flush. It was not built.

## Holds

A backup's hold no longer stops compaction. The replaced segments stay as quarantined ones, which is how a crash during a pass already left them.
Holds are in a file and not in the log: the log would have to carry each renewal, and a restore would have to drop them.

## Costs

- A partition with no majority frees no disk. It needed only the control group before.
- A disk holds up to 19% more than a limit in bytes, where it held 12.5%. That is the sixteenth, and a segment that the start offset divides.
- After an upgrade, every stream with a limit in bytes can take twice that limit, and only a trim frees its old events early ([bug 5503](bugs/bug-5503-upgraded-stream-fills-the-disk.md)).
- Kafka's `compact,delete` with `retention.bytes` bounds a topic, and in Kore it does not.
- A leader's first measurement can begin inside a compressed run of its own, and then [counts none of that run](bugs/bug-6051-sizes-that-were-still-guessed.md). So a change of leader can keep about 64 KiB more.
- The log gets a small command for each flush of a limited stream partition, at most twice a second, and one for each rise of its start offset. The effect on throughput was not measured.
