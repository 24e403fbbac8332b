# Rewriting checkpoints filled the disks, and the cluster stopped for good

**A new checkpoint file is begun only if it fits, and is given up if the disk fills all the same.**

**How it showed.** Rows that took 62% of each disk were overwritten, with no fault. At 85% every partition began a rewrite, the drafts took the rest,
and none could end. One partition of 40% did the same alone. A drop then freed nothing.

**Cause.** Nothing asked whether a draft would fit, and a write that found the disk full was retried for ever. It kept its draft, and held up
the other tasks of its thread.

**Fix.**

- A shard asks its driver to reserve room. That is granted if the file system holds the draft and what all others have yet to
  write. Only a draft that is alone may take the node nearer to its limit. While room is refused, checkpoints go to the old file.
- A draft that finds the disk full is deleted. A write to the old file waits, and lets other tasks pass.
- Room is kept for the largest partition. As it runs short, the node first rewrites files that are a tenth waste, then counts as near
  its limit, and last gives up most of its log. A rewrite that fits is made even while the disk counts as full.

A partition that is already too large to fit twice, as after an upgrade or on a smaller disk, is not rewritten until enough of it
has been deleted. Compacting a file in place would lift that, and needs another format.

The fix is not whole. Fast overwrites can still take the room that is kept, which is [bug 593](bug-593-waste-takes-the-room.md).

**Test.** The fault scenario `large-rewrites`, `a_new_checkpoint_file_that_fills_the_disk_is_given_up_and_written_later` in
`sim/tests/sim/catch_up.rs`, and the tests of `server/src/disk/rewrite_room.rs`.

**Cost.** With few partitions, new data is refused before 85%: one partition can take about 40% of a disk. Rewrites are more frequent from
about 80%, less the largest partition.

**Review.** An independent review followed a reservation through refusal, damage, removal and a backup's cut, and found no leak. It found bugs
[171](bug-171-transfer-fills-its-sender.md) and [172](bug-172-given-up-draft.md) in the simulator.
