# A paused member that sent its offsets before its records paid twice

**A transaction with records cannot commit if its offsets name no member and their owners had reached them all.** [A later rule](bug-2352-owner-taken-for-a-zombie.md) has replaced this one.

## How it showed

An independent test of the fix of [bug 1219](bug-1219-unnamed-zombie-rewinds.md) found it. A KafkaJS member was paused, and its successor paid the order and committed offset 1. The first resumed, sent offset 1 and then the payment, and committed too.

## The cause

Only TxnOffsetCommit asked whether the transaction had records, and then it had none.

## The fix

The ID's row notes that no offset has moved on, and EndTxn checks that.

## The cost

One byte in the row.

## The tests

`records_that_follow_an_offset_which_the_owner_has_reached_commit_only_with_a_later_one`, in `transactions/tests/races`.
