# Bug 76: one cut link stopped some Kafka clients

**A node whose replica knows no leader asks the other replicas before it answers a Kafka client.**

**How it showed.** With the link between a leader and one follower cut, a quarter of the kcat producers wrote nothing for a
minute.

**Cause.** The follower's metadata said that the partition had no leader. A client that had connected only to that node never
asked another.

**Fix.** Metadata and FindCoordinator treat such a partition like one that the node has no replica of.

**Test.** `a_follower_whose_link_to_the_leader_is_cut_still_names_it`, in `cli/tests/cluster/kafka/topics.rs`.

**Cost.** During an election, such an answer may wait half a second for a node that is frozen.

**Review.** An independent review read the fix and found no fault. It saw the test fail without the fix.
