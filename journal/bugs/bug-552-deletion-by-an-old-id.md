# Bug 552: DeleteTopics with a dropped topic's ID deleted the topic that had its name

**A node deletes a topic, or says that there is none, only by the latest map.**

**How it showed.** A node was cut off while a topic was dropped and made again. A client then asked it to delete the old topic by its ID, as a retry would. When the cut ended, the node deleted the new topic with all its events,
and reported success.

**Cause.** After half a second without the control group, the node used its own map to find the ID's name. It then went on trying to drop that name until the request's timeout.

**Fix.** It waits for the latest map, and otherwise times out. It asks again after each drop of a request, since each takes a while. The race that was left is [bug 554](bug-554-overtaken-deletion.md).

**Test.** `kafka::admin::a_node_that_missed_a_drop_takes_the_new_topic_for_the_old_one_in_no_deletion`.

**Cost.** A request with several topics sends a barrier for each. A deletion times out if no barrier is answered within half a second.
