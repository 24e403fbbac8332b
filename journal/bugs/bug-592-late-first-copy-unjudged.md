# Bug 592: the simulator missed a batch that arrived during its last read

**The simulator asks for the outcomes of late batches too. Kore's answers were right.**

**How it showed.** Seed 70305023 of `--backups` found no serial order. Two answers had seen a put that the oracle took for never applied.

**Cause.** The oracle orders only batches whose outcome is known. So a run ends by resending each batch that has reached a node and has none, and then reads every key.
The network had held this put's first copy for over 2 s. It arrived after those resends, committed, and was answered only as timed out.

**Fix.** After the last read, the run resends the batches that have arrived since. The oracle is unchanged, and so is every run that has no such batch.

**Test.** `a_batch_that_arrives_after_the_others_are_settled_is_judged_too`, in `sim/tests/sim/backup.rs`, runs that seed. A change of the schedule can make it miss the case.
