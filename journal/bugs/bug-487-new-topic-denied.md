# Bug 487: a cut-off node denied a new topic, and librdkafka skipped its events

**A consumer is told that a topic or a partition is unknown only by the latest map.**

**How it showed.** A topic was made while one node was cut off. A librdkafka consumer was to read it from the beginning, and a relay passed its `ListOffsets` request to that node,
as a stale leader in its metadata would. It got `UNKNOWN_TOPIC_OR_PARTITION`, reported that, and went by `auto.offset.reset` instead. So it started at the end, and missed every stored event.

**Cause.** A node whose map lacks a topic asks the control group for the latest. If that did not answer, `ListOffsets` and `Fetch` went by the stale map. `Metadata` already took care.

**Fix.** Both then answer `NOT_LEADER_OR_FOLLOWER`, on which clients look for another node. The consumer above now reads every event.

**Test.** `a_node_that_is_cut_off_does_not_deny_a_topic_that_may_be_new`, in `cli/tests/cluster/kafka/fetching.rs`.

**Cost.** While the control group has no quorum, a consumer of a deleted topic keeps trying.
