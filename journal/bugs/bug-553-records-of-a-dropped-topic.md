# Bug 553: DeleteRecords succeeded and deleted nothing

**Before it deletes records, a node has the partition's leader confirm the topic's ID.**

**How it showed.** A node was cut off while a topic was dropped and made again. A DeleteRecords that reached it just before the cut ended was answered with the new start offset, and the records stayed.

**Cause.** The node read the end offset by the topic's name, and then committed the start offset under the ID in its own map, which was the dropped topic's.

**Fix.** After reading the end, the node catches up as it does [for a reader](bug-003-stale-replica-reads.md). That question has the ID, so it fails, and the client retries. It does not need the control group.

**Test.** `kafka::admin::a_node_that_missed_a_drop_takes_the_new_topic_for_the_old_one_in_no_deletion`.

**Cost.** One more round trip, and a replica that is behind sends the client to the leader.
