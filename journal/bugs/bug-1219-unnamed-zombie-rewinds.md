# A paused member that named itself in no offset paid twice, and moved the offset back

**An offset that names no member is refused if the partition's owner has reached it.** [A later rule](bug-2352-owner-taken-for-a-zombie.md) has replaced this one.

## How it showed

An independent test of clients and connectors found it. A sarama member used `AddMessageToTxn`, and was paused past its session. Its successor committed offset 2. It resumed, published its order again, and moved the group to 1.

## The cause

With no member to check, the transaction took the new owner's fencing token.

## The fix

TxnOffsetCommit compares the offsets. [A zombie that is ahead](bug-1220-unnamed-zombie-ahead.md) still commits.

## The cost

Such a transaction can no longer rewind a partition that has an owner, or publish records with only unchanged offsets.

## The tests

`an_offset_that_names_no_member_is_refused_unless_it_is_past_the_owners`, in `transactions/tests/races`.
