# A follower that was past its memory limit never learned of deletes

**However far a node is past its memory limit, it may load as much as it will then free, if the machine has room.**

**How it showed.** The review of [bug 174](bug-174-catching-up-past-the-memory-limit.md) set a follower further past 95% of its limit than its partition was large. It stayed behind after its peers had deleted the rows.
Such a node is near its limit, so all its partitions refused new data until it was stopped. With many partitions, a fraction of a percent is enough.

**Cause.** A new state could pass the limit by the size of the old one. But what the node was already past it by was taken off that, which left nothing.

**Fix.** A follower installs any snapshot that is a tenth smaller than its own state. Its transfer may always load as much as the old state takes.

**Test.** `a_follower_that_is_past_its_memory_limit_learns_of_deletes`, in `sim/tests/sim/catch_up_at_a_memory_limit.rs`.

**Cost.** Such a node goes further past its limit for as long as it holds both states.
