# A follower served records after DeleteRecords had succeeded

**DeleteRecords waits for each live replica, and the tail cache drops deleted events.**

## How it showed

The manual admitted it. A consumer that was already reading from a follower got deleted records.

## The cause

Only a new reader makes a replica catch up. The tail cache did not look at the log's start either.

## The fix

The broker has each replica catch up before it answers. One that takes over a second counts as down, like a replica that Kafka does not wait for.
What that one still gives to a reader that only goes on, the reader might as well have fetched just before the deletion.

## The cost

DeleteRecords takes up to a second longer.

## The tests

`a_consumer_that_goes_on_at_a_follower_gets_no_deleted_record`, in `cli/tests/cluster/kafka`.
