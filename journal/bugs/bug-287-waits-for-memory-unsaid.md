# The status did not say that a follower waited for memory

**The status names the node and the partitions in which it has no memory to catch up.**

**How it showed.** In the case of [bug 248](bug-248-too-large-to-hold-twice.md) the status said only that the node was catching up, for ever. The node need not be near its limit, so nothing pointed to memory.

**Cause.** A replica dropped the snapshots and entries that did not fit, and told nobody why.

**Fix.** A replica reports `lacks_memory` while a snapshot, old entries or the rest of a transfer do not fit. The problem's kind is `no_memory_to_catch_up`.

**Test.** `a_follower_that_waits_for_memory_says_so` in `sim/tests/sim/catch_up_at_a_memory_limit.rs`, and `what_a_node_says_of_its_disk_or_its_replicas_shows` in `sim/tests/sim/health.rs`.

**Cost.** `ReplicaStatus` has a new field.
