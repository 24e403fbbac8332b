# Bug 272: a node that was behind called a new partition unknown

**An HTTP tail of named partitions, a group's reset and a member of named partitions all wait for the latest map before a partition is called unknown.**

**How it showed.** By a review of [bug 74](bug-074-unknown-new-partition.md). A reader that resumed its HTTP tail at a node that had just woken got 404 for a
partition that had been added meanwhile. A reset of a group could be refused in the same way.

**Cause.** These paths waited for the stream's name to reach the node's map, and not for its partitions.

**Fix.** Their look-ups include the partitions.

**Test.** `a_node_that_is_behind_does_not_call_a_new_partition_unknown`, in `cli/tests/cluster/added_partitions.rs`. A review found that it shows only the
tail's part, and added `a_coordinator_does_not_call_a_partition_unknown_on_the_word_of_its_own_map` for the group's.

**Cost.** A partition that does not exist is refused only after a barrier.
