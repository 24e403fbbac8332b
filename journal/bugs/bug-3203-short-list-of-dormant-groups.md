# A short list left out dormant groups

**All of a node's Raft groups share the room in its list of dormant groups.**

- **Found by:** a check of the fix of [bug 2109](bug-2109-dormant-groups-cannot-be-found.md), before any release had it.
- **How it showed:** A node left out dormant groups though it listed only a few dozen.
- **Cause:** Each Raft group that the node led had an equal part of the 8,192 places. With 192 Raft groups, that is 43.
- **Fix:** The scans read pages of 256 rows, and stop once they have found 8,192 together.
- **Cost:** Sixteen scans run at once, so a list can pass its limit by that many pages.
- **Test:** `throwaway_groups_neither_lock_out_a_new_group_nor_cost_an_old_one_its_offsets`, which has 150 groups on one of 192 Raft groups.
