# Bug 422: a move never ends, because its learner is ahead of the voters' old disks

**This is open. It follows only a loss of data. A fix was undone, because it erased acknowledged writes.**

**How it shows.** In 4 of about 3,900 random runs with moves and old disks. Three had one replica. The move never ended, and in one run the partition served nothing. Neither `trust-disk` nor `recover` had anything to act on.

**Cause.** Every voter came back as an old copy from before the move, and none could tell. So they went on from there, as [the guarantees](../../docs/guarantees.md#what-is-not-promised) allow, in the same epoch.
The learner had committed entries that they had lost. It takes no others in their place, since only a new epoch makes a replica compare its log with the leader's history.

**What was tried.** A leader that lacked what a learner had committed began an epoch, so that the learner discarded its copy. But a leader on an old disk also takes the voters that have succeeded it for learners.
A partition had moved from one replica to two others, and one old disk made both discard all that they had acknowledged since. Even a true learner has the last copy of the lost writes, and only an operator should give that up.

**What is fixed.** Since [bug 426](bug-426-copy-of-a-lone-replica.md), a lone voter gets the current map and hears its learner before it leads. If it lacks what that has applied, it counts as having lost data.
The status names it and advises `recover`, which goes on from the learner's log. What is left needs several old voters, or what is left of bug 426. The status then shows only a move, or a node that is catching up.
With three old voters the move can end, and leave the new replica a voter that takes no more entries.

**Why no rule can end it.** The old voters may elect a leader before they hear of the learner, as they must if it is cut off. Each side then has acknowledged writes that the other lacks, so whatever ends the move destroys some.
A leader can tell such a learner from a slow one, as the fix that was undone did. That could give a better status, but the choice would still be an operator's.

**What to do.** Switch off the learner's node, and keep its disk. If the leader had begun to promote it, the partition then has no majority: run `kore cluster recover`. Otherwise remove the node.

**Tests.** In `sim/tests/sim/restarts/`, `a_move_ends_though_its_learner_has_committed_what_an_old_disk_lacks` is expected to fail.
`an_old_disk_does_not_make_the_voters_that_took_over_discard_their_writes` fails with the fix that was undone.

**Closed.** The learner now notices such a leader, the status says that a majority has lost data, and `recover` goes on from either side once the other is stopped. The loss itself is a stated assumption, whose bound `a_learner_that_has_what_all_old_voters_lack_reports_it_and_can_be_recovered_from` shows.
