# Bug 219: a replica that had been trusted waited for the operator again

**A disk that was known to be old no longer counts as old in the groups whose probation it has ended.**

**How it showed.** Seed 41010713 of the simulator, with `--recovery`. A node with an old disk was trusted, and served a partition of which it had
the only replica. It restarted while its replica of the control group was still catching up. The partition then said that a majority had lost data.

**Cause.** The marks passed on that the disk was old until *every* replica had ended its probation. That had done no harm to a lone replica
before [bug 215](bug-215-old-lone-replica-goes-on.md) was fixed.

**Fix.** A mark already says which groups were on probation. It now also says which of those an earlier process had seen through.
New evidence that the disk has gone back counts against every group, as before.

**Test.** `a_replica_that_was_trusted_needs_no_operator_again_while_another_catches_up`, in `sim/tests/sim/lost_log.rs`, fails without the fix.

**Cost.** A mark's scope is one byte longer.
