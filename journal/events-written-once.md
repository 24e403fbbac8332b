# Writing each event once

**An event is still written twice: to the log, and later to its partition's segment. Writing it once saves a quarter of the device's bytes, but a replay then takes a read for each event, and retention frees nothing.**

## The problem

The second copy is about 1,150 bytes of an update on three replicas, and [most of what events cost](event-costs.md) in CPU.

## The designs

The commit "storage: try keeping events only in a log, as far as a measurement", on the branch `rival/events-written-once`, has all three, on the real log and store.
The two rivals have writes, an index of positions that checkpoints save, and checked reads. They have no recovery, retention, compaction or tier.

- **Twice** is today's.
- **Kept:** events stay in the log, which is no longer a ring.
- **Split:** events go to a second log, and each flush syncs both at once. The first stays a ring.

Three nodes took 160,000 updates a second for 4 s on a VM's disk, in turn, with 887 bytes of log for each and none of the job's other work. Compilers shared that disk.
So bytes written and flushes are from a loop device, at 100,000 a second, without a journal and with one. The replay reads one quiet partition from a cold cache.

| | twice | kept | split |
|---|--:|--:|--:|
| bytes written for an update | 3,987; 4,022 | 2,864; 3,062 | 2,893; 3,055 |
| flushes a second | 1,257; 1,336 | 1,098; 1,970 | 1,981; 2,433 |
| CPU for an update, µs | 10.7, 10.1, 10.4 | 4.0, 5.1, 4.9 | 5.6, 5.6, 5.7 |
| a flush's p50, ms | 2.0, 1.2, 1.1 | 1.5, 0.8, 0.7 | 1.1, 0.8, 0.9 |
| a flush's p99, ms | 12.7, 9.4, 9.8 | 15.4, 9.0, 7.4 | 13.1, 37.0, 9.0 |
| new bytes that stay on disk, for an update | 1,150 | 2,790 | 1,000 |
| replay: bytes read for an event | 400 | 4,600 | 4,600 |
| replay: µs for an event | 4.1, 2.1, 1.8 | 151, 98, 102 | 87, 86, 106 |

Two more rounds, of 15 s on a quiet VM's disk, agreed:

| | twice | kept | split |
|---|--:|--:|--:|
| bytes written for an update | 3,998, 3,997 | 2,912, 2,909 | 2,938, 2,938 |
| CPU for an update, µs | 8.9, 8.6 | 4.5, 4.4 | 6.3, 6.2 |
| a flush's p99, ms | 4.3, 3.3 | 5.1, 5.9 | 3.9, 4.4 |
| replay: µs for an event | 8.2, 1.2 | 76, 83 | 84, 92 |

The rivals' CPU leaves out encoding events for readers, which a leader would still do. Their replay reads one event at a time, and reads in parallel would be faster on an SSD.

## The choice

The rivals write 24 to 28% less, and save 2 to 6 µs. Runs this short showed no gain in the p99. Against that:

- **A replay, a backfill, a backup and an upload to the tier all read one partition.** Each would read eleven times the bytes, with a request for each event.
- **A file can go only when all its partitions are done with it.** In the main job the hot partition keeps 30 s and the others hours, so no file could go unless its live events were copied. That is the second write again, with a read before it.
  Trims, dropped streams and compaction would need that copy too, to keep their promise about deleted data.
- **Kept** holds 2.4 times the disk, and all of it is new data, which [is what stalls this disk](small-log.md).
- **Split** makes every commit wait for two syncs.

Split is the one to build on if bytes ever matter most. It suits a cluster whose streams all have one short age, and are read only at the tail.
