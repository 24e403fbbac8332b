# A Kafka member moved the offset of a partition that it had lost

**A member's OffsetCommit is refused if it names a partition that the current assignment gave to another member.**

**How it showed.** A partition moved from one member to another, which committed offset 3. The old owner, still a member, then committed 9 with
the new generation, as a late worker thread does. That succeeded, so a restart would have skipped six events.

**Cause.** The coordinator checked the member and the generation, and not the partitions. Kafka does the same, but Kore promises more.

**Fix.** `ClassicMembers::check_offset_commit` checks the partitions. One that the assignment gave to nobody stays open, because a cooperative member
commits after it has been told to release it. During a rebalance an owner may have left, so a member may then commit only its own partitions, and
those that the assignment took from a member and gave to nobody.

**Tests.** `a_kafka_member_commits_no_partition_that_was_given_to_another` and `a_cooperative_member_commits_a_partition_that_it_is_releasing`, in
`sim/tests/sim/groups.rs`.

**Cost.** The whole commit is refused, with `REBALANCE_IN_PROGRESS`. A coordinator that takes over during a rebalance does not know which partitions
are being released, and refuses those too. Their next owner then reads some events again.

**Review.** An independent review read this fix and that of [bug 79](bug-079-refused-join.md) for static members, cooperative rebalances and a change of
coordinator, and found nothing. Both first reproductions pass.

**Changed since.** Only the other member's partitions are refused. To refuse the whole commit stopped kafka-go's readers from committing at all.
