# A transaction committed though its offset had been deleted

**Deleting an offset or a group deletes its fencing tokens.**

## How it showed

An independent test of Kafka's protocol found it. A group was deleted under an open transaction with offset 100. Another committed offset 5. The first then committed, and the group skipped to 100.

## The cause

The commit asked only that the offset's row existed, and the second transaction had made it again.

## The fix

Both kinds of deletion count as resets.

## The cost

A deletion has twice as many rows.

## The tests

`a_deleted_offset_fences_its_transaction_though_another_makes_it_again`, in `cli/tests/cluster/kafka`.
