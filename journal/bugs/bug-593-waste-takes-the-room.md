# Bug 593: waste takes the room that is kept for a rewrite

**This is open, and is what remains of [bug 82](bug-082-rewrites-fill-the-disk.md). New data is refused until the disk is made larger. Nothing is lost.**

**How it shows.** The fault suite's 30-minute run with seed 4001 failed in its last scenario, `large-rewrites`, which had passed three times in that run. It found no violation.
The scenario leaves 224 MiB free, and overwrites 96 MiB of rows in two partitions. A put was refused for 90 s, because a node was near its disk limit.

| | MB |
|---|---|
| The file system, as estimated from the nodes' logs | 900 |
| Its reserve, a twentieth, in which writes are refused | 45 |
| A draft of either partition | 56 |
| So a node is near its limit above | 799 |
| And no draft of either fits above | 844 |
| The third node's use, two seconds apart | 727, then 886 |
| Its use half a second after the disk was made larger, with all the rows still there | 734 |

So the data fitted, and what kept the node near its limit was waste. For 45 s it went in and out of its reserve, where there is less room than a draft needs.
The second node's disk finished no write for 90 s, so it took no part, as in [bug 478](bug-478-no-room-for-the-log.md), though no other program had filled its disk. It fell to 772 MB once it had room.
The percentages of `--disk-limit` played no part, as that was 67 GB.

**Cause.** This is inferred from the logs and the code. The failure has not been reproduced on a cluster. Room for a rewrite is kept only by refusing new data, from one reserve before it runs out.
Nothing holds it against checkpoints, which go to the old files while a draft waits, or against the writes that a node takes as a follower. Those stop only at the reserve.
A partition that is larger than the reserve then cannot be rewritten, and its waste stays.

**Why it is open.** It was found after the last change to the server had been checked. A fix would stop a node's writes while its largest partition still fits, and needs a test that deletes go on.
The scenario is unchanged, so it can fail again late in a long run.

**Test.** `a_disk_that_overwrites_have_filled_still_has_room_for_a_rewrite`, in `server/src/disk/rewrite_room.rs`, is expected to fail. It shows that a disk at its reserve is refused the rewrite
that would clear it. It does not show the race that takes the disk there.

**Fixed since.** The node [owns that room](../ballast.md).
