# Bug 422: a move never ended, because its learner was ahead of the voters' old disks

**A leader that lacks what a learner has committed begins an epoch, so that the learner starts over.**

**How it showed.** In 4 of about 3,900 random runs with moves and old disks. Three had one replica. The move never ended, and in one run the partition served nothing. Neither `trust-disk` nor `recover` had anything to act on.

**Cause.** Every voter came back as an old copy from before the move, and none could tell. So they went on from there, as [the guarantees](../docs/guarantees.md#what-is-not-promised) allow, in the same epoch.
The learner had committed entries that they had lost. It took no others in their place, since only a new epoch makes a replica compare its log with the leader's history.

**Fix.** The response to an append has the term of the last committed entry, beside its index. If the leader lacks that entry of a learner, it begins an epoch, and the learner discards its copy with a warning.
That cannot happen while Raft's guarantees hold, and the simulator fails a run in which it does.

**Test.** `a_move_ends_though_its_learner_has_committed_what_an_old_disk_lacks`, in `sim/tests/restarts.rs`, fails without the fix. The four runs pass.

**Cost.** Up to seven bytes in each response off the fast path. The learner's copy of the lost writes is gone, but no command could have brought them back.
