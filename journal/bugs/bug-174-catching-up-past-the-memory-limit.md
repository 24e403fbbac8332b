# Catching up took a node past its memory limit

**A node catches up only as far as 95% of its memory limit. What does not fit stays behind until it does.**

**How it showed.** This is what remained of [bug 84](bug-084-repair-fills-survivors.md). A node's partitions grew while it was away, and it fetched them whatever their size. So a node with
less memory than its peers could be killed each time that it returned. Nothing was lost.

**Cause.** Being near the limit only has new data refused. Old entries and snapshots were not counted as new data.

**Fix.**

- Each reading of the memory gauge tells the shards how much room is left. Until the next they together load at most half of it, in old entries and in chunks.
- A snapshot that would not fit is not installed, and a sender does not begin a state that would not. If only the deleted rows in its file are too many, it rewrites the file first.
- A transfer that runs out all the same gives up what it has loaded, after a random wait, so that others can end.
- At the limit a follower is offered snapshots, as [at the disk limit](bug-086-behind-after-deletes.md). So it gets deletes without the puts before them.
- A state may pass the limit by the size of the one that it replaces, and a follower that [the quorum needs](bug-173-behind-at-the-disk-limit.md) may pass it too. Neither takes more than 98% of the
  machine's or the cgroup's memory.

The old state stays in memory until the new one is loaded, if the machine has room for both.

**Test.** In `sim/tests/sim/catch_up_at_a_memory_limit.rs`: `a_follower_that_is_short_of_memory_loads_no_larger_state`, `a_follower_at_its_memory_limit_takes_no_old_entries_but_a_smaller_state` and
`a_follower_that_the_quorum_needs_passes_its_memory_limit_if_the_machine_has_room`. On real processes, `a_follower_catches_up_only_as_far_as_its_memory_limit`. The first once said only that the node
was near its limit. Such a node must still catch up, so the test now says that no room is left.

**Cost.** A node that has filled itself is near its limit, so its partitions refuse new data until it has room or is stopped. A partition whose old and new states do not fit in the machine together stayed
behind, where it used to kill the node: that was [bug 248](bug-248-too-large-to-hold-twice.md). Catching up is slower close to the limit.
