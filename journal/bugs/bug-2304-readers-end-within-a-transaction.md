# A reader could take part of a large transaction for all of it

**A replica withholds a transaction's events from every reader until it has stored them all.**

## How it showed

A reading of the fix of [bug 1216](bug-1216-high-watermark-between-steps.md) found it. A tail's pages ended between the steps, and a read from the end began there. A Kafka consumer that read up to the first high watermark that it saw got the steps so far, and one record more.

## The cause

That fix only added one to a fetch's end. A request for the end offset also waited only for the transactions that had voted before it, and not for a later one that had begun to publish.

## The fix

The applier notes the offset at which an entry's staged rows begin, before it stores them, and releases it once no transaction is unfinished. Every page and every end stops there. That replaces the question to the shard.
The end offset waits for any unfinished transaction. That case was only argued.

## The cost

Readers of the partition wait for the steps, which take one log entry for each MiB. Large transactions that overlap add up. A page takes one more lock, on a partition that has had a transaction. None of this was measured.

## The tests

`no_native_reader_starts_or_ends_within_a_transaction` and `no_reader_reaches_the_high_watermark_within_a_transaction`, in `cli/tests/cluster/kafka`.
