# Bug 24: a disk that was known to be old did not count as having lost data

**A disk that its machine or a peer shows to be old counts as having lost data, until it has caught up.**

**How it showed.** With one old disk and one empty one, a partition answered without an acknowledged write, and told nobody.

**Cause.** Only damage and empty disks counted towards a lost majority.

**Fix.** An old disk counts too, and its marks pass that on to the next process. An exception for a group whose voters are all
old copies was [bug 215](bug-215-old-lone-replica-goes-on.md).

**Test.** `a_disk_that_is_known_to_be_old_counts_as_having_lost_data`, in `sim/tests/sim/old_disk.rs`.

**Cost.** A partition waits for `trust-disk` or `recover` if most of its disks are known to be old copies.

**Review.** The test fails with the fix taken out.
