# A zombie that was behind paid twice while its successor was stopped

**Offsets that name no member are compared in any group that has ever had a member.** [A later rule](bug-2352-owner-taken-for-a-zombie.md) has replaced this one.

## How it showed

An independent test of clients found it. A paused KafkaJS member woke during a deploy. Ten orders got twenty payments, and the committed offset went from 10 to 1.

## The cause

The fix of [bug 1219](bug-1219-unnamed-zombie-rewinds.md) compared offsets only for a partition with an owner.

## The fix

If such offsets do not move on and have no owner, TxnOffsetCommit asks for the group's generation.

## The cost

That needs `read` on the group. A stopped group is rewound by a reset, and no longer by another ID's transaction.

## The tests

`a_zombie_that_names_no_member_is_refused_while_its_successor_is_stopped`, in `transactions/tests/races`.
