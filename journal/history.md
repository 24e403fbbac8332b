# Keeping history

**Decision.** Segments are synced with each checkpoint, and holes are filled by ordinary fetches from peers.

## The problem

Once the write-ahead log is trimmed, event segments are the only copy of old events on a node, and
a node holds terabytes of them. They have to survive crashes without a sync for each write, a start
cannot read them, and a replica that went on from a peer's checkpoint does not have them at all.

Only one design was built. The alternatives below were argued against, not measured.

## One sync for each checkpoint

A partition's events are synced when its checkpoint seals, and at no other time until a segment is
finished. The question is how a start learns what was synced.

| option | why not, or why |
|---|---|
| scan every open segment | up to 64 MiB for each of 512 partitions, at every start |
| close a segment at each checkpoint | thousands of files a week for each partition, however cold |
| a manifest | a second sync, and a rename, for each checkpoint |
| **write index entries after the sync** | a whole entry proves that its bytes are on disk; one that is lost only costs a longer scan |

A closed segment's name carries its offsets, latest time and size, so a start lists one directory.
That still grows with history, by 16,000 names for a terabyte. Its index stays on disk.

The disk model lets a crash garble any sector that was being written. So appending to a sector
that ends in synced events could destroy them, and after a sync we go on at the next page.

## Dropped, or missing

A replica that lacks its oldest events cannot tell from its segments whether they were dropped. So
the first kept offset is the name of an empty file, synced before any segment under it is deleted,
and all else that is lacking is a hole. A hole ends in one of three ways: it is filled, a peer says
that it was dropped, or the events after it are themselves enough for the stream's retention.

Holes are filled with ordinary fetches. Record batches are the same bytes on every replica, so this
needs no protocol of its own, no agreement on where segments begin, and no state to resume from.

Our first thought was to delete a damaged segment. But if two replicas were damaged at different
places in one range, that would throw away a complete copy between them. So it stays readable until
it has been replaced.

## Measured

At fd06e6d, with `cargo run --release -p kore-storage --example event_costs`, 2 million events of
300 bytes. The 32 cores had a load average of 130 and a sync took about 4 ms, so these are upper
bounds. The page cache was warm.

| partitions, events in an append | append | sweep | read | syncing all | start |
|---|--:|--:|--:|--:|--:|
| 512, 1 (three runs) | 328-362 ns | 621-698 ns | 137-141 ns | 1.7-1.9 s | 17-19 ms |
| 1, 100 (one run) | 100 ns | 163 ns | 86 ns | 0.4 s | 4 ms |

The first three figures are for each event. What these syncs cost the write-ahead log's latency has
not been measured, and nor has a start with terabytes.

The simulator runs the real store, and at rest compares every replica's stored events. It passed
6,000 seeds. With the sync before a seal taken out, 88 of 200 seeds failed. It fills holes with no
network and no delay, and drops nothing, so borrowing and retention are tested elsewhere.

## Wrong guesses

- That a repeated offset is always a repeated event. After an operator lets a partition go on from
  a log that lost its end, new events take offsets that the segments still hold, and would have been
  skipped. A repeat is never later than the segment that holds it, so a later one now cuts it short.
- That a limit in bytes would fit the benchmark to its disk. The limit is for each partition, and
  one of 512 has 30% of the events: any limit that trims the cold ones leaves the hot one under a
  second. The benchmark adds a limit in time when it has to.
