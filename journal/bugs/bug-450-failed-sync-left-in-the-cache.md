# After a failed sync, the next process trusted bytes that were only in the page cache

**At startup, whatever may not have been synced is dropped from the page cache before it is read.**

**How it showed.** A lone node ran on ext4, on a thin volume whose pool was full for a moment. The sync of an event segment failed, and the node stopped, as it
should. It was started again, and served every event. After a remount, 22 acknowledged events in three partitions were gone, and consumers stopped at them. With three
replicas, peers repair such a loss, unless their syncs have failed too, as they do if the volumes share the pool.

**Cause.** When a writeback fails, Linux marks the pages as clean, keeps them, and reports the error once. The next process read them from the cache and found them whole.
Its sync had nothing to write, and succeeded. So it wrote index entries for those events, completed a checkpoint, and trimmed their only durable copy from the log.
Checkpoints had the same fault, and so had the log on a file system without direct IO. The memory disk lost such writes at once, so no test could show it.

**Fix.** Recovery writes out a file's dirty pages, and has the kernel drop its clean ones, before it looks for the file's end. What the device lacks is then a torn tail,
which the log's replay makes up for. It does so for the log, for open event segments, and for the last checkpoint in each file. Any other file is synced before it gets its name,
or is written again at startup. Dropping the pages when the sync fails would not do, because another thread may end the process first.

**Test.** `failed_syncs.rs`, in `kore-storage`, on a memory disk that keeps such writes as Linux does. The thin volume needs root, and was run by hand.

**Cost.** A restart reads those parts from the device, as it does after a reboot. The rest of each checkpoint file stays cached.
