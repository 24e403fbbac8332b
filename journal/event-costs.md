# What events cost

**The fullest logs are flushed first, a group's logs are synced together, and an iteration prefetches the logs that it appends to. While many events come and the disk has room,
segments are allocated ahead, and the files of deleted ones are blanked by the file system and used again.**

## The problem

The example `event_costs` puts one node's events of the main job through the store: 160,000 a second on 512 partitions, with a checkpoint of each group every 1.3 s.
An event takes about 355 bytes. It cost 1.9 to 2.6 µs of CPU on each node, and the device wrote 411 bytes for it, or 467 with ext4's journal.

Half of that time was the syncs. Since [the log is small](small-log.md), each of the 512 files is synced every second or two. That took about eight writes and a flush:
the events in two parts, pages that two writes shared, the page before the gap that a sync leaves, the index, the extent tree and the inode.

An event was already encoded once on each replica, and those bytes went to the segment and to every reader.

## What each step gained

Counts are for one node, on loop devices with ext4 and `discard`, first without a journal and then with one. They repeat. The hot partition keeps 64 MiB, so three tenths of the events are deleted.

| step | bytes written for an event | writes a second | flushes a second | bytes freed for an event |
|---|--:|--:|--:|--:|
| before | 411; 467 | 3,220; 2,820 | 407; 811 | 98; 106 to 217 |
| fullest first, and a group's syncs together | 402; 404 | 2,690; 1,960 | 407; 452 | 96; 98 |
| ranges of writeback end at a page | 400; 402 | 2,680; 1,930 | 408; 455 | 99; 104 |
| allocating ahead, and spares | 390; 389 | 2,350; 1,590 | 410; 476 | **0; 0** |

These are nanoseconds for an event on a VM's own disk, with the kernel's part. Old and new took turns, on cores of their own, while compilers used the rest of the machine.

| | append | read of the tail | flush | sync | retention | all |
|---|--:|--:|--:|--:|--:|--:|
| before | 530, 596, 440 | 78, 89, 65 | 392, 412, 334 | 1,065, 1,264, 950 | 156, 190, 148 | 2,221, 2,551, 1,937 |
| after | 261, 257, 262 | 66, 64, 67 | 232, 227, 222 | 912, 902, 889 | 74, 91, 72 | 1,545, 1,541, 1,512 |

So three replicas should save about 2 µs an update. **That was not shown on real nodes:** the machine was too busy to time them. The effect on the log's flushes was not timed either.

- **An append waits for memory,** at the table, the log and the block. A table by hash and a tighter encoder took it from about 525 ns to 385, but gained nothing that showed in a real node's profile.
  Prefetching the first two for all of an iteration's logs then took 280 to 219 on a tmpfs, and the block and the value took it to 215.
- **A replica with no reader** now reads one flag for an append, where it took a lock.
- **Eviction goes by the order of writes.** With the fullest log first, "evict what the last flush wrote" would have kept only 20 ms of a hot partition.

## Blank files, and not a new checksum

[background-writes.md](background-writes.md) found that a torn write over an old record batch of the same size would pass its checksum, and proposed a mask for each file.

| option | verdict |
|---|---|
| Overwrite the old events, and mask the checksums. | Not built. It is a new format, and a quiet log's file would hold deleted events for as long as it takes to fill. It would save one write in four of a sync. |
| Write zeroes over the file. | It doubles the bytes. |
| `FALLOC_FL_ZERO_RANGE`, and a sync. | Chosen. ext4 keeps the blocks and marks them unwritten. The device gets no discard and sees overwrites, and no format changes. |

Only ext4 was tried. A tmpfs lacks the call, and deletes as before. A file system that frees and allocates to carry it out gains nothing.

A reader may still have the old file open, and two partitions can have the same offsets at the same positions. So a read now checks the header after the events. Recovery reads a file only as far as it has record batches.

## Wrong guesses

- **Evicting by two generations** could hold the whole memory, when one log's write was nearly a generation. Its test found that.
- **Keeping spares for as long as the node is busy,** as checkpoints do, left a quiet stream's disk in use, which a test of retention noticed. Spares now need 4 MiB of events a second.
- **Fan-out was not the cost.** Consumers' threads take about 3 µs an update at 140,000 a second. In a profile that is first touches of memory and wake-ups, with no function above a tenth. It was left as it is.

## What is left

Each file's sync still takes four operations of the device: the events, the extent tree, the flush and the index. That is about 350 µs, and three fifths of the cost.
Only rarer checkpoints would lessen it, or [files that partitions share](events-written-once.md). Writing the index less often would let damage cost more events after a crash, so it was not tried.

## A second reading

- **A reuse blanked a file that had a second hard link,** which a deletion had always left whole. Such a file is now only deleted.
- **Real power cuts lost nothing.** The runs of [checkpoint-segments.md](checkpoint-segments.md#a-second-reading) reused about 7,000 event files on ext4, and compared the newest 5 MiB of each partition after each cut.
