# Bug 214: old copies of the control voters dropped tables that other nodes had

**The control group's leader always goes on from its node's map if that is newer than its log's. If the group is known to have gone back,
it [waits for an operator](bug-215-old-lone-replica-goes-on.md).**

**How it showed.** In a story, during the review of [bug 194](bug-194-lone-node-reuses-numbers.md). All voters of the control group were put back
to old disks, with no operator's command. The other nodes had a newer map, and a table with acknowledged rows. That table was dropped.

**Cause.** The group skipped numbers at once, which made a second map of the other nodes' version, and then superseded theirs. And a
leader took up a newer map only in a new epoch, so its later changes would have overtaken that map in any case.

**Fix.** As above. Nodes send their map to a silent neighbour every three seconds. A node that is unheard when the group goes on may still have a
newer map, whose changes are lost, as in a recovery.

**Test.** `old_copies_of_all_the_control_voters_drop_no_table_that_other_nodes_have`, in `sim/tests/sim/lost_log.rs`, fails without the fix.

**Cost.** That of bug 215.
