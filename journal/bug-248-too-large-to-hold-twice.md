# A follower cannot replace a state that its machine cannot hold twice

**This is open. It is what remains of [bug 174](bug-174-catching-up-past-the-memory-limit.md). Nothing is lost, no answer is wrong, and the other replicas serve.**

A follower keeps its old state in memory until it has loaded the new one. So it needs as much free memory in its machine as the partition is large. Without that it stays behind, once the log no longer reaches it.
That takes a partition of half the machine, or one of an eighth on a node that is nearly at 85%. By reading, a busy node may also count memory that it has freed as used, up to 70% of its limit.

It catches up once it has more memory, or enough has been deleted. So does an empty node that takes its place, since that has no old state. The status [says that it waits for memory](bug-287-waits-for-memory-unsaid.md).

The follower could drop its rows from memory first, as they are in its checkpoint. But `recover` builds on that state if the other replicas are lost meanwhile, a rewrite would save it as it is, and a new epoch would cut the stored events back to it.
Every such path would have to load the file again, and one that was missed would lose data. Or a node could refuse new data once its largest partition would not fit twice, as it does
[for its disk](bug-082-rewrites-fill-the-disk.md). That halves what such a cluster holds, with no fault. Neither has been built.

The test is `a_follower_replaces_a_state_that_its_machine_cannot_hold_twice`, in `sim/tests/catch_up.rs`.
