# Bug 146: an old copy of a replica that was starting over passed for complete

**A replica that is starting over counts as having lost data if its disk is known to be old.**

**How it showed.** By reading the fix of bug 51, which was never released. Two of three disks were known to be old, and yet the
group went on without an operator, and without a write that only those two had.

**Cause.** A replica that has discarded a diverged log says that it has lost nothing. That made an exception for a damaged disk,
and none for an old copy that was taken while the replica was starting over.

**Fix.** The exception is for every disk that is known to have lost data.

**Test.** `an_old_copy_of_a_replica_that_was_starting_over_counts_as_lost`, in `sim/tests/sim/trust_disk.rs`.

**Cost.** None.
