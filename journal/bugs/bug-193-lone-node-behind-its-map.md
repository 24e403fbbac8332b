# A lone node acknowledged changes to the map that it never made

**The control group's only replica puts the node's map in its log whenever that map is the newer.**

**How it showed.** Seed 27020060 of the simulator, with `--recovery`, at `fcdac623`. A cluster had shrunk to one node, whose log was then cut back. It acknowledged a new table, which never appeared.

**Cause.** Since the fix of [bug 25](bug-025-map-goes-back.md), the node starts from the map that it saved with its checkpoints, which was at version 22. The control group's log went on from version 18, and the
node ignored its maps as old. A leader restored a newer map only in a new epoch, and the only node of a cluster begins none.

**Fix.** `restore_newer_map` also acts if the control group has no other holder. A `Restore` of a map that is not newer changes nothing.

**Test.** `a_lone_node_whose_log_is_cut_back_goes_on_from_its_saved_map`, in `sim/tests/sim/lost_log.rs`, fails without the fix. An independent reading found no way to break it.

The seed then failed in another way, which was [bug 194](bug-194-lone-node-reuses-numbers.md).

**Cost.** None.
