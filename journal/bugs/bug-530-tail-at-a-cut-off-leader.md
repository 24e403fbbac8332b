# Bug 530: a tail that opened at a cut-off former leader never began

**A node that is asked to serve a tail as the leader, and does not lead, says so even if it cannot catch up.**

**How it showed.** A leader was cut off from its peers, but not from clients. A client that still took it for the leader opened a tail, or joined a group.
It got no event and no error for as long as the cut lasted, although the other replicas had a new leader. So did a tail that a node relayed there.
It showed in Rust and the command. New clients of Go, Java and Python got past it.

**Cause.** Since [bug 3's fix](bug-003-stale-replica-reads.md), a replica catches up before it serves. With no leader that fails at once, as unavailable, before the
subscription checks who leads. The library looks for another leader only after `not_leader` or a silence, so it subscribed at the same node again.
Any call to that partition would have corrected its route, but a client that only reads events makes none.

**Fix.** Such a stop is `not_leader`. The libraries are unchanged.

**Test.** `cut_off::a_tail_goes_on_to_the_new_leader` fails without the fix.

**Cost.** None.
