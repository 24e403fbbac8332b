# A later record overtook a transaction whose retried EndTxn had succeeded

**A retry writes the ID's row before it is answered.**

## How it showed

An independent test of exactly-once pipelines found it. An EndTxn for 200,000 records was retried at another node. A record that was sent after its success got an offset below 56,000.

## The cause

A get sees the ID's row before the other partitions have published.

## The fix

The write waits for the commit's lock, which is held until every record has its offset.

## The cost

One write for each retry.

## The tests

`no_record_overtakes_a_transaction_whose_retried_commit_or_offset_has_been_seen`, in `cli/tests/cluster/kafka`.
