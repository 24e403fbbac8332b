# A consumer could reach the high watermark in the middle of a transaction

**While a transaction is being published, a fetch's high watermark is past all that it has.**

## How it showed

A reading of the code found it. A reader that stopped at the end of the partition had only some steps of a large transaction.

## The cause

The high watermark was the end of the replica's stored events.

## The fix

The shard counts the entries that publish staged records. When the count has changed, a fetch asks the shard whether a transaction is unfinished. If so it reports one more than the stored end, and if the shard does not answer it reports none. A native fetch asks too. To wait for the last step would have let an undecided batch stall consumers.

## The cost

One call to the node's own shard for each partition of a new fetch session, and for a fetch that follows a transaction. A native fetch makes it whenever its Raft group has published one.

## The tests

`no_reader_reaches_the_high_watermark_within_a_transaction`, in `cli/tests/cluster/kafka`.

**Since then,** the fix of [bug 2304](bug-2304-readers-end-within-a-transaction.md) has replaced this one.
