# Bug 3400: a peer's stale route replaced the right one

**A node takes a route from another only if the member's disk answers at that address.**

- **Found by** a review of [bug 32](bug-032-all-addresses-change.md), and then reproduced on five processes.
- **How it showed.** While the map could not change, a node moved and moved back, and a seed missed the second move. A third node that had moved too then gave clients the address that the first had left.
- **Cause.** A node that has moved asks others where its peers are, and believed every answer, twice a second.
- **Fix.** It first asks for the epoch of that disk at that address, as it does when a peer dials from a new one.
- **Test.** `a_peers_stale_route_does_not_replace_the_right_one` failed without the fix.
- **Cost.** A connection for each new route. A peer that is still replaying its log is found in a later round.
