# Bug 216: old disks that were trusted during a move undid later writes

**This bug is open.**

**How it showed.** Seed 38301648 of the simulator, with `--recovery`, at `292f637a`. A write that was acknowledged after `trust-disk` was lost.

**Cause.** The new replicas had taken over, but the map still showed the move. The trusted disks had forgotten that, and were a majority of
the old voters. They began an epoch. The new replicas served until they heard of it, and then discarded their copies.

**Test.** `old_disks_that_are_trusted_during_a_move_undo_no_later_write`, in `sim/tests/trust_disk.rs`.
