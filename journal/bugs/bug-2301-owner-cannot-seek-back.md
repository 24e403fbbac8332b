# An owner that named no member could not replay events in transactions

**A transactional ID may go back from an offset that it committed itself.** [A later rule](bug-2352-owner-taken-for-a-zombie.md) has replaced this one.

## How it showed

An independent test of the fix of [bug 1219](bug-1219-unnamed-zombie-rewinds.md) suspected it, before any release had it. After a seek back, each TxnOffsetCommit got `ILLEGAL_GENERATION`.

## The cause

That fix took any offset that had been reached for a zombie's.

## The fix

The ID's row remembers the offsets that it has committed. Nobody has overtaken such an ID. A new client of the ID [does not inherit that](bug-2350-zombie-inherits-a-shared-id.md).

## The cost

The row has up to 1,024 such offsets. An owner with a new producer must commit its new position outside a transaction first.

## The tests

`an_owner_that_names_no_member_may_go_back_from_an_offset_that_it_committed`, in `transactions/tests/races`.
