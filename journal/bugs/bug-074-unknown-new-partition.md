# Bug 74: adding a partition ended running consumers

**A node waits briefly for a partition that its map lacks, and the libraries subscribe again if it still does.**

**How it showed.** About one in six running consumers ended with `unknown_partition` over some twenty additions.

**Cause.** The coordinator assigned the partition before its leader had the new map. The leader waited only for the stream's
name, and every library took the stop as final.

**Fix.** The node's look-up includes the partitions. A node that is cut off can stay stale, so the libraries also take that
stop as one to retry. They check a caller's own partitions before they subscribe.

**Test.** `a_node_waits_for_a_partition_that_a_reader_has_heard_of_first`, in `cli/tests/cluster/added_partitions.rs`. The
conformance case `added_partitions` plays the race for each library.

**Cost.** None.

**Review.** An independent review found that the fix held for tails, which the conformance case `stale_map` now shows without a race. Calls had the same flaw in
[the libraries](bug-271-stale-node-and-a-new-partition.md) and [the server](bug-272-new-partition-called-unknown.md).
