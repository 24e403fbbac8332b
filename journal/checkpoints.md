# Checkpoints

**Decision.** A checkpoint saves the dirty rows a slice at a time, and is appended to the last one.

## The problem

The first working node kept its whole log. An order update puts over a kilobyte in each node's log,
so a benchmark was limited by free disk before it was limited by speed, and a restart replayed
everything ever written. A checkpoint must not pause a shard, which serves dozens of partitions,
and must not copy the table, which may be most of the machine's memory.

## Options

Only the last was built. The others are argued, not measured.

1. **Fork, as Redis does.** No pause to speak of, but memory can double, and it cannot run in a
   simulator.
2. **Rows behind reference counts, and a snapshot of the pointers.** Sixteen more bytes a row, and
   a pause that grows with the partition.
3. **Copy each write to a file as it happens, and merge the files in the background.** Every write
   is written twice more, though most of the main job's rows live for only 30 seconds.
4. **Save the rows that are dirty, a slice at a time, until none is left.** Chosen. It is how a
   virtual machine is moved while it runs. The slice that leaves nothing also takes the locks,
   intents and records, and so seals an exact state at one index.

A row that is written and expires between two checkpoints is never saved. Later checkpoints are
appended to the same file. When the file is about twice the size of the state, every row is marked dirty
and a new one is begun: compaction is the same code, reads nothing from the disk, and needs no sort.
If writes dirty rows faster than slices save them, the slices double.

## A checkpoint knows only its index

We first meant to store the term and the roster with it, as Raft's snapshots do, and to keep
checkpoint and log in step. They cannot be kept in step: either can be damaged or put back alone. So
they are independent. The log has anchors, the state has an index, and `shard/applier.rs` copes with
either being ahead. Damage to a checkpoint, a crash during a transfer and a follower that skips are
then one case: the log starts after the state ends.

## What the simulator found

In its first minutes, with logs as small as 16 KiB:

- Replay could pass an anchor's roster over, if commits had got ahead of that anchor. The replica
  came back with the founders' roster (seed 1415 at the time).
- A later checkpoint was appended in the middle of the sector that held the last seal, and a power
  cut tore both. A seal now ends its sector.
- Entries that cannot commit are written again so that they do not pin the log. With the first copy
  half trimmed, replay took the log for a damaged one and dropped it, losing committed entries.
- A follower that had skipped was never counted as caught up in an idle group.

See also [catch-up.md](catch-up.md).
