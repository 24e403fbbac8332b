# Every byte of an update

**An update writes 4,520 bytes, down from 4,660. At 116,000 a second the new build kept a p99 of 20 ms in three runs of three, and the old one in one. The aim of 3,400 bytes is missed.**

Three nodes and the load shared an AMD VM of 32 cores, whose ext4 has no journal. Both builds are plain ones. They took turns, and each run measured 42 s after the usual 30. So these are not runs of the full length. All were verified.
The commit "lab: count a run's bytes by thread, by distinct page and by field of the log", which is kept in the history, has the scripts.

## The runs

The new build has [runs of deltas](../runs-read-from-both-ends.md), and two spare segments of log in place of four.

| build | stolen CPU, s | p50 / p99, ms | bytes for an update: device | log | events | checkpoints |
|---|--:|--:|--:|--:|--:|--:|
| old | 32 | 10.8 / 85 | 4,657 | 2,867 | 1,033 | 622 |
| new | 13 | 10.1 / 14.9 | 4,515 | 2,874 | 895 | 617 |
| old | 8 | 10.0 / 226 | 4,665 | 2,874 | 1,036 | 621 |
| new | 4 | 10.0 / 14.9 | 4,519 | 2,876 | 895 | 616 |
| old | 2 | 9.4 / 16.4 | 4,726 | 2,880 | 1,041 | 618 |
| new | 1 | 9.0 / 13.0 | 4,530 | 2,882 | 895 | 619 |

The host grew quieter throughout, which favours the new build in each pair.

## At the device

The first two runs traced every write for 35 s.

| what | bytes for an update, old and new | distinct MB, old and new |
|---|--:|--:|
| the log | 2,866; 2,875 | 2,139; 2,131 |
| events and checkpoints | 1,714; 1,562 | 6,764; 6,178 |
| the file system's metadata | 76; 76 | 9; 9 |
| all | 4,658; 4,515 | 8,912; 8,318 |

Events and checkpoints take about 55 bytes more at the device than in their files, for pages that are padded or written twice. No sector of the log is written twice, and its padding is 4 bytes on a replica. So neither is worth a change.

## In the log

These are bytes for an update on one replica, from one segment of the fourth run.

| what | bytes |
|---|--:|
| keys and values | about 653 |
| heads of operations and sub-batches, conditions and TTLs | about 44 |
| a Decide, two Prepares, two Resolves and half a Forget, without their sub-batches | 47, 38, 37 and 8 |
| blocks' trailers | 37 |
| 0.94 entries' heads, with their checksums and time bounds | 32 |
| three locks | 27 |
| the request ID and the fingerprint | 25 |
| padding, hard states, chunks' lengths and rare commands | 6 |
| all | 954 |

**Little is carried twice.** A lock is a hash of a key that its operation has, and spares three replicas the hashing. Five commands each name their attempt, in 8 bytes, but on three different groups.
Without the locks, and with trailers for 4 KiB and half the entries' heads, an update would write 225 bytes less by our sums. The ring's size does not depend on them, so the disk would stall almost as soon. None was built.

## The ring

**Two spares in place of four gained nothing by themselves.** Both builds had 21 files of log on each node, and wrote to all of them within the 35 s. On a tmpfs, with no peak, four spares need 18.

The cause seems to be the peak of the preload. It leaves eight files for reuse, of which a steady log needs few. But all those were reused together once they were 256 segments old, which is at about second 65 of this load, and every 77 s after that.
Now only the oldest is, once in 256 segments. So a file may keep its old records for 2,048 segments. Deleting the idle files would have kept the old bound, but [freeing a file stalls the device](../background-writes.md).

Three nodes on a tmpfs of a busy machine then logged 100 MB a second, as 2,000 updates with events of 50 KB. One was stopped for ten seconds, which made the peak. The table has the files that a peer wrote to in 116 segments, which are 35 s of the main job.

| build | from segment 125 | 150 | 175 | 200 | 225 | 250 |
|---|--:|--:|--:|--:|--:|--:|
| old | 18 | 18 | 19 | 21 | 24 | 24 |
| two spares, and the new order | 16 | 17 | 17 | 17 | 17 | 16 |

So the spares gain two files, and the order up to five more. In the main job that should be 17 files in place of 21, or 400 MB on three nodes. **That was not measured at the device,** and the runs above lack the new order.

**The node that was away** missed 1.0 GB of log, where ten seconds at half of the capacity are 0.55 GB. In both builds it fetched no byte of a snapshot, no update failed, and the run was verified.

## What is left

| idea | distinct bytes saved, by our sums | why not |
|---|--:|---|
| A second queue of checkpoints, for rows that change again within seconds. | 8% | Transfers, backups and recovery read a group's files as one sequence that only grows. |
| A usual size of log of 360 MiB. | under 2% | Checkpoints would come half as often again, and each syncs its events' files. |
