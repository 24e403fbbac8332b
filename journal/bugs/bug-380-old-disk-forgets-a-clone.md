# Bug 380: an old disk formed a majority with the original of a clone

**Every replica on probation saves the epochs that its peers have accepted, whether or not it has a log.**

**How it showed.** In a script against the fix of [bug 282](bug-282-original-and-a-new-voter.md). B was cloned, and the clone caught up. C later went back to a disk from before that, and reached only the original.
One claim then had two winners: one at A and the clone, and one at C and the original. Only one replica had forgotten anything at a time.

**Cause.** The old disk had forgotten the clone's epoch, so it took the original's response for B's. Probation gave it back its term and its log, but only a replica with no log was told the epochs.

**Fix.** Every response lists the holders and their epochs. An old disk must hear a peer that has not forgotten, so it fences the original before it takes part.

**Test.** `an_old_disk_forms_no_majority_with_the_original_of_a_clone`, in `sim/tests/sim/identity.rs`, fails without the fix.

**Cost.** A response is dropped while an epoch that is new to the receiver is saved. So a replica whose peer restarted while it was down may need one more request, which is a tenth of a second.
