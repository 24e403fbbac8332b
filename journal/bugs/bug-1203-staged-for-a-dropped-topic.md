# A transaction lost its records for a topic that had been made again

**A partition refuses the staged rows, offsets and owners of a stream that it has dropped.**

## How it showed

An independent test of Kafka's protocol found it. A node was paused while a topic was dropped and created. A transaction that began afterwards committed with 2 of its 4 records in the new topic.

## The cause

The resumed node staged them under the old stream's ID, and the commit leaves out a dropped stream.

## The fix

The leader refuses such a write or read before it enters the log, so old entries apply as they did. The client retries, and a partition that it added by name is added again under the new ID.

## The cost

None.

## The tests

`a_node_with_an_old_map_acknowledges_no_record_or_offset_of_a_dropped_topic`, in `transactions/tests/races`.
