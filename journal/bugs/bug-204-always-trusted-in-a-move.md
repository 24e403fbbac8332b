# Bug 204: disks that were always trusted waited in the middle of a move

**Where disks are always trusted, a voter counts towards the quorum of responses although it still takes itself for a learner.**

**How it showed.** The power failed during joint consensus, and one voter stayed away. The others were a majority of both sets, but waited for it.
That happened in 1 of 500 seeds of a stress.

**Cause.** Only a peer that was a voter by its own membership counted. The new one could learn that only from a leader.

**Fix.** As above, in `node/src/replica/recovery/complete_disk.rs`. The rule for a disk that shows itself to be complete is unchanged, because
its proof rests on who was a voter. At that moment such a disk still needs `trust-disk`, as the status says.

**Test.** `disks_that_are_always_trusted_count_a_voter_that_does_not_know_it_is_one`, in `sim/tests/sim/trust_in_a_move.rs`, fails without the fix.

**Cost.** None.
