# A change of racks, and then of voters, deleted every key

**The map from which the control group's log starts is stored, and never derived.**

- **Found by:** an independent test of administration beside running work.
- **How it showed:** Six nodes restarted with `--rack`, and `kore cluster voters` then moved the control group. All 120 keys were gone in 5 of 5 runs, and the status was healthy.
- **Cause:** `ClusterMap::first` rebuilt the first map from the founders' present racks, which gave other placements. New voters replayed the log onto that, and the nodes discarded what the result denied them.
- **Fix:** The map stores its founders. An older cluster logs its whole map at the upgrade, and no replica's map is obeyed before that entry. Each voter compares its map with the node's before it overtakes that. See [the stored origin](../stored-origin.md).
- **Cost:** The map has each founder's disk, address and rack once more. A voter compares two maps at each change. For a moment after the upgrade, changes of the map get `busy`.
- **Test:** `new_voters_after_a_change_of_racks_lose_nothing`, `directories_whose_racks_an_earlier_release_changed_take_new_voters`, and `a_fixed_set_passes_with_every_change_of_the_map`.
