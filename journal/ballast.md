# Owning room on the disk

**A node holds the room for one rewrite of its largest partition in a file of allocated blocks, and lends it to a draft one write at a time.
A replica that its partition needs has new data refused as soon as its file system is full, which keeps its preallocated log for elections and deletes.**

## The problem

Room for a rewrite was kept only by watching the free space, and by refusing new data in time. Checkpoints, a follower's writes and other programs
could all take it, and the waste then stayed for ever ([bug 593](bugs/bug-593-waste-takes-the-room.md)). The log had the same trouble: it owns its
next segment, but spent it on new data ([bug 478](bugs/bug-478-no-room-for-the-log.md)).

## Options

These were weighed by argument. Only the first row was built.

| option | verdict |
|---|---|
| **A ballast that is lent for each write** | Other writers can take only what one write leaves over. |
| Delete the ballast when a draft begins | The writers that wait for room would take it before the draft had. |
| A ballast that only a rewrite ever frees | A disk that is full of live rows would stop its log sooner than before, and with it the deletes. So it is given up after ten seconds of a full disk with no rewrite. |
| Preallocate the whole log, 2 GiB by default | It only puts the end off. A follower that is not needed takes every write, and cannot trim its log without room for checkpoints. |
| Stop a full follower's entries, to save its log | It then falls behind at once, and needs that same room to catch up when it is needed. |

A wrong guess was that the ballast alone would do. A partition whose append to its old file waits for room cannot begin a rewrite, so the room
would lie unused. Such an append now gives way to a rewrite, if the file is a tenth larger than any draft.

## Costs and limits

- The file system shows as much more in use as the largest partition takes. `--disk-limit` does not count it, and new data is refused at the same point as before.
- On a file system with no `fallocate`, or one that copies on write, the node owns nothing, and watches as it did.
- Bug 478 is narrowed, and not closed. A follower that used up its log while its partition had a majority without it cannot help later.
  Nor can one whose present segment was made on demand, as after a restore or when a busy log has used up its spares: that is a sparse file.
  A new node's first segment was such a file too. It is now preallocated, and has only 1 MiB, so that a new node takes no more time or disk.

## What was tried against it

- The test of the log's room failed once in CI, and in 10 of 40 runs side by side. The room of 9 MiB was there each time. Its puts of 100 kB probably used that up before the node's report
  had them refused, so the result depended on the machine's speed. **That race is in the product, and is part of bug 478.** The test now waits for the refusal with small puts, and then requires that twice the room is refused.
- The first test of the rewrite passed with no lending, because the ballast was given up after ten seconds and the rewrite took the room then. Its other writer now takes whatever is given up.
- A node on a full 200 MiB volume was killed six times under overwrites, three of them in the middle of a draft. Each time it served within half a second of its start, with every acknowledged value.

The tests are in `crates/tools/cli/tests/cluster/full_disks.rs` and `crates/io/server/src/disk/ballast.rs`.

## The log's own reserve

**A flush that finds the disk full borrows from a second file. A follower on a full disk takes entries only while its partition refuses new data, and it answers heartbeats even when its log is stalled.**
That leaves of bug 478 only a restart after the reserve is spent, and the test has its puts of 100 kB again. It failed in 2 of 8 runs side by side before, and in none of 24 after. The three parts were not measured apart.

- **The room of 9 MiB was not all usable.** A flush may run past the end of its segment, which takes new blocks although the next segment is ready. This was found by reading.
- **Stopping a full follower was rejected above for a wrong reason.** It needs no more room to catch up than it would have spent, and meanwhile it keeps that room for votes.
- **Answering heartbeats was not enough.** A node's own heartbeats wait for its disk. So the leader heard none, took itself for unreachable, and handed the lead to the node that could not save its term. An answer to a ping now counts.
- **A vote needs a durable byte,** so a reserve can only put the end off. Heartbeats spend it at one sector each. Lending only for elections was not built, because a new leader also needs those heartbeats to learn the time. It [has been since](bugs/bug-478-no-room-for-the-log.md), for all that the log writes during one.

The test of the rewrite then failed in 3 of 13 runs. In the two that were examined, the ballast was a reading behind the partition: it held the state, but not the margin of a 32nd. A lone rewrite now needs no margin.
