# A node that had been cut off since it started described topics as they were

**A node whose replicas have heard from no leader since it started answers no Metadata.**

- **Found by:** [a run of the open cases against Kafka](../runs/against-kafka.md), whose broker does not listen until it has reached its controller.
- **How it showed:** A topic got a second partition while a node was down. The node started alone, and described one.
- **Cause:** Without the control group, a node [answers from its own map](bug-2313-metadata-without-the-control-group.md), however long it was down.
- **Fix:** The request waits for up to 5 seconds, and then its connection is closed.
- **Cost:** A client whose only address is that node waits until the node reaches its cluster. It used to be sent to another.
- **Test:** `a_node_that_has_been_cut_off_since_it_started_describes_no_topic`, in `cli/tests/cluster/kafka`.
