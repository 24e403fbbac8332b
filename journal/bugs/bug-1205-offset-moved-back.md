# A transaction moved a group's offset back

**If an offset has changed since TxnOffsetCommit, the commit leaves the greater one.**

## How it showed

An independent test of exactly-once pipelines found it. A member sent offset 10 with one producer and 20 with another. The second committed first. The group ended at 10, and ten orders were paid again.

## The cause

The commit overwrote the row.

## The fix

The commit is conditional on the version that the row had. If that fails, it reads the row. Kafka lets the last one sent win, which would need a stored order.

## The cost

A second try of such a commit. A transaction that rewinds an offset loses to a later commit of a greater one.

## The tests

`a_pool_of_producers_leaves_the_greater_offset_in_whichever_order_it_commits`, in `transactions/tests/races`.
