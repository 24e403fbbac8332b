# Bug 442: the Rust client and the command missed a stream's new partitions

**`Client::stream`, `streams` and `tables` send a barrier through the control group first, as the other libraries do for a stream.**

**How it showed.** The control group's leader was cut off from its peers, and a stream then gained a partition. A client that connected to that node reset a group in the old partitions only,
and reported success. `kore stream fetch` and `kore stream end` count partitions in the same way. A fetch of the new partition failed with "there is no partition 1" if a stale replica answered it.

**Cause.** A client takes any node's map while it knows of no leader, and it learned from the stale node alone that there was none.

**Fix.** Those calls wait for the barrier. At first they took any map after 5 s, which was [bug 490](bug-490-counted-without-the-control-group.md).
A fetch confirms an unknown partition as other requests do, and passes over a replica that lacks it. Consumers send no barrier, because their coordinator counts the partitions.

**Tests.** `added_partitions::a_client_that_first_meets_a_stale_node_misses_no_partition`.

**Cost.** Each such call, and each tail of a whole stream, adds an entry to the control group's log.
