# Bug 9502: aiokafka skipped events after its coordinator had moved

**An error of a whole OffsetFetch is also on each partition that was asked for.**

- **Found by** an independent test of Python's Kafka clients.
- **How it showed.** After a pause of one node, 3 of 12 groups went from offset 0 to the end, with no error.
- **Cause.** The old coordinator answered with a top-level error and no partitions. aiokafka reads only partitions' errors, so it saw no offset.
- **Fix.** Every version lists the partitions. They get `NOT_COORDINATOR` in place of `COORDINATOR_NOT_AVAILABLE`, which aiokafka would raise to the application.
- **Tests.** `a_node_that_is_not_the_coordinator_says_so_for_each_partition`, and aiokafka in the Kafka stage.
