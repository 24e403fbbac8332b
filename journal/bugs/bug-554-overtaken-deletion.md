# Bug 554: a deletion by ID that was overtaken deleted the next topic of that name

**The drop now carries the ID, and the control group compares it. That needs cluster version 3.**

**How it showed.** In a review, as what was left of [bug 552](bug-552-deletion-by-an-old-id.md). A node had just found a topic's ID in the latest map, for Kafka's DeleteTopics, and stalled.
Others dropped that topic and made another with its name. The node then deleted the new one.

**Cause.** The control group's change named the stream, and had no ID. No node can close that race by itself.

**Fix.** A deletion by ID proposes `DropTopic`, which is refused if the name has another ID when it is applied. The client gets `UNKNOWN_TOPIC_ID`.
An older release could not read that entry. So until the upgrade is final, the leader refuses to log it, and the drop goes by the name.

**Tests.** `a_deletion_by_id_that_is_overtaken_spares_the_next_topic_of_that_name`, in `fuzz/src/kafka/mod.rs`, and `a_drop_by_id_is_not_logged_before_its_version`.

**Cost.** One more kind of change in the API and in the control group's log.
