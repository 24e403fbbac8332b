# Bug 202: a power cut could undo `trust-disk --always off`

**The command succeeds only once every member has synced the map.**

**How it showed.** C lags, and its disk hangs. The setting is turned off, and the command succeeds. A and B commit a write. The power fails,
and A's disk is restored from a snapshot. A and C both have the old map, and go on without the write.

**Cause.** The fix of [bug 22](bug-022-always-off.md) asked each member for its map, which a node shows before it has synced it.

**Fix.** A node's status has `synced_map_version`, and the command waits for that.

**Test.** `a_node_that_has_shown_the_end_of_trust_does_not_forget_it`, in `sim/tests/sim/old_disk.rs`. On real processes,
`trust_is_not_taken_back_while_a_power_cut_could_make_a_node_forget_it`.

**Cost.** While a member's disk hangs, the command ends with an unknown outcome, and names it.
