# Bug 9602: a node that waited for an upgrade took silence for a stop

**A directory is marked only once most members have answered, or refused the connection.**

**Found by** an independent test of upgrades.

**How it showed.** A node had started early with a higher cluster version. It could not dial its peers for 8 s, marked its directory, and the old program then refused that.

**Cause.** `runs_earlier_release` gave false for any failure.

**Fix.** It gives yes, no or unknown. Most members must be a no, counting the node itself. Most of at least three seeds will do too, since all addresses may have changed.

**Test.** `an_early_node_whose_peers_are_silent_can_still_go_back`.

**Cost.** A survivor whose peers are silent for good must be recovered with the old release.
