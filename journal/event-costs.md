# What events cost

**The fullest logs are flushed first, and a group's logs are synced together. While the disk has room, segments are allocated ahead, and the files of deleted ones
are blanked by the file system and used again.**

## The problem

The example `event_costs` puts one node's events of the main job through the store: 160,000 a second on 512 partitions, with a checkpoint of each group every 1.3 s.
An event takes about 355 bytes. It cost 2.4 to 2.7 µs of CPU on each node, and the device wrote 411 bytes for it, or 470 with ext4's journal.

Half of that time was the syncs. Since [the log is small](small-log.md), each of the 512 files is synced every second or two, and each sync took eight writes and a flush:
the events twice over, a page that two writes shared, the page before the gap that a sync leaves, the index, the extent tree and the inode.
