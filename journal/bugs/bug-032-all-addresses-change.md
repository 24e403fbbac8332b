# Nodes that all got new addresses never found each other

**A node tells those who ask where it has found other members, and a node that has moved asks its peers as well as the seeds.**

Every node restarted at a new address, with seeds that were names. Nothing was served. The seeds knew the new addresses, but gave out only their map, and that could not change until the
control group's voters had found each other.

A node's information now includes its address book. An entry is only a route: each connection still checks the disk and the epoch of whatever answers. A seed hears only
from its neighbours, so a node that has moved also asks two of the peers that it has found, until its own address is in the map.

The test is `voters_that_all_move_find_each_other_through_a_seed`. It changes the peer protocol.

**Review.** An independent review ran the first reproduction again, which passes. By reading, a stale route from a peer can replace a right one, if a node has moved twice while the map could not change. That was [bug 3400](bug-3400-stale-route.md).
