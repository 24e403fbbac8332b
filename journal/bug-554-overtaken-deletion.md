# Bug 554: a deletion by ID that is overtaken deletes the next topic of that name

**This is open. It is what is left of [bug 552](bug-552-deletion-by-an-old-id.md).**

**How it shows.** A node has just found a topic's ID in the latest map, for Kafka's DeleteTopics. Before its drop commits, which normally takes a few milliseconds, others drop that topic and make another with its name.
So the node must stall or be cut off at that moment, and be back within the request's timeout. It then deletes the new topic, as a deletion by name would.

**Cause.** The control group's change names the stream, and has no ID.

**Why it is open.** No node can close the race by itself. The change must carry the ID, which needs a new kind of entry in the control group's log, and a new field in the API by which nodes forward it. That has not been tried.

**Test.** `a_deletion_by_id_that_is_overtaken_spares_the_next_topic_of_that_name`, in `fuzz/src/kafka/mod.rs`, is expected to fail.
