# Bug 271: a node that had not heard of a new partition made dead letters

**When a node calls a partition unknown, every library checks all the partitions of the request against the latest map. It retries if they
exist, and reports the mistake if not.**

**How it showed.** A review of [bug 74](bug-074-unknown-new-partition.md) put a proxy in front of a node, which refused a new partition twice. The
processors of Go, Java and Python counted that as an attempt at the event, gave up on it, and ended when its dead letter was refused too.
Had the node caught up in between, an innocent event would have been a dead letter. A plain commit failed with `unknown_partition`.

**Cause.** That fix covered tails. But a batch with the new partition's offset goes to its home, whose node may be behind too, and those
libraries took any node's `unknown_partition` as final. Rust had the opposite flaw. It checked only the partition that routes the batch,
so it retried a real mistake in any other until its timeout, and reported an outage. A processor would have retried that for ever.

**Fix.** One rule serves all four. It is under "A missing name" in [the protocol](../../proto/README.md#the-map).

**Test.** The conformance cases `stale_map` and `mistakes`.

**Cost.** A batch with a partition that does not exist is refused after a barrier, and so only while the control group has a majority.
