# A zombie that had been overtaken paid twice once its successor had stopped

**The commit compares offsets that name no member in any group that has ever had a member.** [A later rule](bug-2352-owner-taken-for-a-zombie.md) has replaced this one.

## How it showed

The fix of [bug 2315](bug-2315-zombie-overtaken-before-its-commit.md) left it, and an independent test of that fix took it up. The zombie sent offset 1. The owner committed 2 and left the group, and the zombie then committed too.

## The cause

The commit looked only for an owner, as TxnOffsetCommit did before [bug 2302](bug-2302-zombie-commits-with-no-owner.md).

## The fix

Both ask for the group's generation if there is no owner.

## The tests

`a_zombie_that_was_overtaken_publishes_nothing_after_its_successor_has_stopped`, in `transactions/tests/races`.
