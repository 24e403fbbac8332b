# A zombie that was overtaken after it had sent its offsets paid twice

**The commit compares offsets that name no member again, if their rows have changed.** [A later rule](bug-2352-owner-taken-for-a-zombie.md) has replaced this one.

## How it showed

An independent test of clients suspected it, and a scripted race showed it. The zombie sent offset 3 while the group was at 2. The owner then committed 3, and the zombie committed too.

## The cause

Only TxnOffsetCommit compared them. The commit took a changed offset for that of a pool of producers, and kept the greater.

## The fix

A transaction with records then aborts, if one of those partitions has an owner. With none, see [bug 2351](bug-2351-overtaken-zombie-with-no-owner.md).

## The cost

A pool of producers that names no member must commit each partition's transactions in order. If the zombie commits first, the owner is the one that is fenced.

## The tests

`a_zombie_that_is_overtaken_after_it_has_sent_its_offset_publishes_nothing`, in `transactions/tests/races`.
