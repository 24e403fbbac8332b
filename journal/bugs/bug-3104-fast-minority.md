# Bug 3104: fast clocks on a minority of the nodes ended keys early

**This is fixed for clusters of up to 64 nodes, and open for larger ones. It was listed as an assumption.**

**Found by.** A review of [the assumptions](../assumptions.md), on real processes.

**How it showed.** The monotonic clocks of three of seven nodes ran 2% fast. All keys ended early, even on a partition with no fast replica.

**Cause.** A node voted only among the nodes that share its groups. The three were each other's majority, and no vote may end before a time that another majority has agreed on.

**Fix.** In a cluster that is not large, every node is a neighbour of every other. So there is one vote, and a minority loses it.

**Cost.** A node sends ten heartbeats a second to each of up to 63 others. A paused majority of the cluster can now outvote the rest however the partitions are placed, which is [bug 3108](bug-3108-paused-majority-sets-the-rest-back.md).
The simulator still gives half of its clusters few neighbours, so that it tests the rules for large ones.

**Tests.** `fast_clocks_on_a_minority_that_shares_its_partitions_end_no_key_early`. `fast_clocks_on_a_minority_of_a_large_cluster_end_no_key_early` is expected to fail.

**What remains.** In a large cluster no node may keep in touch with all the others. A node that is behind its neighbour's majority then sees the same whether that majority is fast or its own was paused, and in the second case it must follow, or it would show expired keys for ever.
A vote among any bounded set of nodes is lost to a minority of the cluster that is most of that set. To dispute each such pull was weighed, and not built: a node with mostly fast neighbours follows them by under 10 ms at a time, and has no pull to dispute.
Adding up such small pulls would not do either. A log counts time as measured if any one replica has measured it, so one fast replica would still age its keys. And one slow clock would keep every partition in dispute.
What is left to try is to age a log by the median of its replicas' clocks. The control group's voters are no better as a source, since two fast clocks would be their majority.
