# Logged sizes

**Decision. Only a partition's log moves a start offset. Its leader measures each event once and logs the size, and limits and quotas go by those sizes
on every replica, standby and restore.**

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
- **Every stream is measured,** a limited one after each flush and any other every 4 MiB. Otherwise a limit that is set later could not be told from an upgrade,
  and events in the tier would [count as nothing](bugs/bug-5101-tiered-events-count-uncompressed-after-an-upgrade.md).
- **Copies that were never measured are scaled down** until they fit the limit and the quota that held when they were first seen. That covers an earlier release's data and backups, and the
  last events before a cut or a move. It keeps the proportions, so a lower limit still frees its share.
- **A limit adds no estimate to an exact size.** The size of such a copy may be too great by any factor, so each kind must fill the limit alone. After an upgrade, the leader
  [settles the estimates](bugs/bug-4000-copy-of-better-compressed-events.md) by what every replica takes, unless [none seems to have the originals](bugs/bug-5500-no-replica-has-the-originals.md).
- **A range whose bundles were not all examined has [a bound from the densest](bugs/bug-3301-compacted-later-with-an-unsampled-producer.md),** in case its stream is compacted later.
- **A compacted stream loses an event by size only if two measures agree:** the logged sizes, and the live keys by a count that began after the stream was found over that limit.
  The count's result is not logged. An older one could be from before a mass deletion. A count [only reads](bugs/bug-1050-limit-freed-no-full-disk.md).
- **A quota counts the lesser of the stored and the logged bytes.** The disk limit, and the rule for streams with no quota, still count the disk.
- **Copies are compressed whatever that saves,** so that they seldom need much more disk than the originals.

## Holds

A backup's hold no longer stops compaction. The replaced segments stay as quarantined ones, which is how a crash during a pass already left them.
Holds are in a file and not in the log: the log would have to carry each renewal, and a restore would have to drop them.

## Costs

- A partition with no majority frees no disk. It needed only the control group before.
- A disk holds up to 19% more than a limit in bytes, where it held 12.5%. That is the sixteenth, and a segment that the start offset divides.
- A compacted stream that is over its limit gets a count and a pass for each half of the limit that is written.
- The log gets a small command for each flush of a limited stream partition, at most twice a second, and one for each rise of its start offset. The effect on throughput was not measured.
