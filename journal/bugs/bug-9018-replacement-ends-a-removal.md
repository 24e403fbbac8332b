# Replacing a disk ended a drain or a removal in silence

**A replacement inherits a drain or a removal, and the command follows it.**

- **Found by:** reading, in an independent test of administration.
- **How it showed:** A waiting `kore cluster remove` would print that the node was removed, while its successor kept its replicas. A repeated `remove` exited with 4.
- **Cause:** The new member was always active, and the command watched only the old one.
- **Fix:** See above. A `remove` of a node that is removed succeeds.
- **Test:** `a_removal_goes_on_when_the_nodes_disk_is_replaced` and `a_removal_that_has_ended_can_be_repeated`.
