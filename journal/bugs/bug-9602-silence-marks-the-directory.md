# Bug 9602: a node that waited for an upgrade took silence for a stop

**A directory is marked only once another member has answered, or refused the connection.**

**Found by** an independent test of upgrades.

**How it showed.** A node had started early with a higher cluster version. It could not dial its peers for 8 s, marked its directory, and the old program then refused that.

**Cause.** `runs_earlier_release` gave false for any failure.

**Fix.** It gives yes, no or unknown. Some other address must be a no. Once the node has seen the earlier release, only the addresses at which it did so count. It asks its seeds, the members of the map with which it joined, and any member that has dialled it.

**Wrong guess.** The first fix asked for most members. An independent test of the fix showed that the map at hand is that of the node's joining. So a cluster whose founders were long gone never started, and a lone founder was a majority by itself.

**Test.** `an_early_node_whose_peers_are_silent_can_still_go_back`, and `a_founder_that_knows_only_silent_addresses_starts_once_a_later_member_has`.

**Cost.** A survivor whose peers are silent for good must be recovered with the old release. A node that boots cut off from all but a stopped peer still marks its directory.
