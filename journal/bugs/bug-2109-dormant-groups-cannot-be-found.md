# Dormant groups could not be found

**Dormant groups stayed in memory until they were deleted by name, and nothing listed their names.**

- **Found by:** a review of the limits that the manual admitted.
- **How it showed:** Of 15,000 groups on three nodes, 12,384 were listed.
- **Cause:** A listing asked only the coordinators, which do not load dormant rows.
- **Fix:** The native listing also scans those rows, for up to 8,192 on each node. It leaves them out if that scan is refused or late. They still never expire, since [a consumer would then miss events](../idle-groups.md).
- **Cost:** A listing takes one scan for each Raft group.
- **Test:** `throwaway_groups_neither_lock_out_a_new_group_nor_cost_an_old_one_its_offsets`.
