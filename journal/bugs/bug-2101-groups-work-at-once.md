# All groups did their background work in one tick

**Checks of idle groups, and deletions of offsets, ran for all groups at once.**

- **Found by:** an independent test of the limits, on three secured nodes.
- **How it showed:** A minute after a restart, 3,000 idle groups took a node to 1,850 MiB under a limit of 512. Dropping 8 streams of 10,000 groups took nodes to 3,150 MiB.
- **Cause:** Each such batch has a row for every partition of the group's streams, and nothing bounded how many ran. Concurrent deletions of groups had the same fault.
- **Fix:** A node's coordinators share one bound on rows in flight, of which background work gets half. An idle group is checked a page at a time, up to its first offset. A group forgets a dropped stream at once, but its row lists the stream until the offsets are deleted, so a failover leaves none behind.
- **Cost:** Offsets of dropped streams go at about 200,000 partitions a second on each node, by the code. While the bound is full, a deletion of a group, or a join that adds over 512 partitions, gets `busy`.
- **Test:** `idle_groups_are_checked_a_few_at_a_time_and_only_those_with_no_offset_go`, `offsets_of_dropped_streams_are_deleted_a_few_at_a_time_even_across_a_failover` and `groups_that_are_deleted_at_once_take_turns`.

The removal of members is not paced. Its rows are bounded by the groups' own memory, and a wait would let one user keep another's dead members in their group.
