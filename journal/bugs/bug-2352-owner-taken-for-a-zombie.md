# An owner that named no member was refused, though the group's offset had passed its events

**Only a transaction can overtake another, and only if one of their producers may have read under an earlier owner.**

## How it showed

An independent test of the fixes of [bugs 1219](bug-1219-unnamed-zombie-rewinds.md) and [2315](bug-2315-zombie-overtaken-before-its-commit.md) found it on three nodes, with no fault. One producer of a pool committed order 3 before another committed order 2.
The second got `ILLEGAL_GENERATION`, and the offset stayed at 4. It was the same if the consumer's auto-commit came first. Before those fixes, both committed.

## The cause

Those fixes went by the group's offset alone. They asked neither who had moved it, nor whether any member had lost the partition.

## The fix

One rule, [since deleted](../unnamed-offsets.md), replaces those of bugs 1219, 1250, 2301, 2302, 2315, 2350 and 2351. It rests on three records:

| record | written by | says |
|---|---|---|
| a row for each group and partition | each commit | how far transactions have got, and whose was the last |
| the transactional ID's row | each commit that names no member | which member owned each partition, and which did before |
| three rows for each group | its coordinator | when a member last released a partition, left, or was removed |

A zombie can take its ID after it wakes, so a removal makes every new producer suspect. A member that leaves is running, so a leave makes only older producers suspect.
TxnOffsetCommit and the commit share one comparison, and neither asks for the group's generation.

| option that was dropped | |
|---|---|
| Exempt a partition that has had only one owner | The program would work until its first restart. |
| Exempt a producer that started after the last change of owner | That is the zombie of [bug 2350](bug-2350-zombie-inherits-a-shared-id.md). |
| Bind a producer to its first member for good | A pool that outlives its member, or serves several, would be refused for ever. |

## The cost

A commit writes one more row for each offset, so a transaction's batch may have 20,480 parts. TxnOffsetCommit with no member takes one more round of reads. Neither was timed.

A zombie is no longer stopped in these cases, in which Kafka does not stop it either:

- It has [committed once while ahead](bug-1220-unnamed-zombie-ahead.md) of the new owner.
- No transaction has reached its offset, though an OffsetCommit has.
- It has never committed the partition, and either begins after its member has released that in a rebalance, or wakes after a reset or a week.

[A new pool after a crash](bug-3200-new-pool-taken-for-a-zombie.md) can still be refused.

## The tests

`an_owners_pool_that_names_no_member_commits_out_of_order`, `a_transaction_that_names_no_member_commits_after_its_consumers_auto_commit` and `an_owner_that_names_no_member_may_go_back_straight_after_a_clean_restart`, in `transactions/tests/races`.
