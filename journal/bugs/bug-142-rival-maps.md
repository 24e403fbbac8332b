# Bug 142: a map from a lost history could stay, or outrank the recovered one

**Nodes notice a map of the same version that differs, or a later one that lacks a recovery's fence, and the control group
supersedes it.**

**How it showed.** A control group that had lost entries gave out a version again, and a node with the first map of that
version kept the difference for good. And a node that was away during a recovery could return with a map of a higher version,
which undid the fence (seed 50597).

**Cause.** Maps were compared only by version. A node that seizes the control group can only guess a version above those that
were lost.

**Fix.** Heartbeats carry a digest of the map, and changes carry that of the map which they must produce. A node never takes
a map that lacks part of its own set of lost nodes. It reports the version of either kind of rival, and the control group's
leader proposes `Supersede`, which takes its own map past it. Nothing undoes what a node did by the wrong map meanwhile, and
a client that holds a higher lost map must be restarted.

**Test.** `two_maps_of_one_version_do_not_stay_different` in `sim/tests/sim/trust_disk.rs`, and
`a_lost_map_of_a_higher_version_does_not_undo_a_recovery` in `sim/tests/sim/after_recovery.rs`.

**Cost.** About ten bytes in a heartbeat, and one more encoding of each new map. `Supersede` needs cluster version 3.
