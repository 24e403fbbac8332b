# Bug 505: an old copy of a lone replica served while the other control voters' volumes were late

**A control replica that has lost its majority does not vouch for its node's map.**

**How it showed.** In a review of [bug 426](bug-426-copy-of-a-lone-replica.md). A partition's only replica had moved. Its first node booted on a copy from before that, and the other two control voters booted without their volumes.
After 2 s the copy led. If two more nodes had missed the move, it also had the time, and returned an old value.

**Cause.** A node at whose address an empty disk answers is no peer. So the control replica took itself for the only one, which has nobody to ask.

**Fix.** It goes on asking for as long as it knows that its group has lost its majority.

**Test.** `a_lone_replicas_copy_catches_up_though_two_control_voters_volumes_are_late`, in `sim/tests/sim/lone_copy.rs`.

**Cost.** After a reboot, a partition's only replica waits for those volumes, or for `recover`.
