# One paused machine ended TTLs early, or set the time back

**The later wall clock breaks a tie between two nodes, and a leader that finds it was paused moves the lifetimes that it began meanwhile.**

One node of three was down, and a second one's virtual machine was paused for 30 s. Keys with a TTL of 25 s were gone after 7 s. In other
runs the right node took the paused one's time.

The woken leader stamped entries by readings that it took for recent, as its own clock had not moved. And the tie between two nodes went
to any peer whose time lay between the two wall clocks, which the paused one's did.

A pause stops both clocks of a machine, so the later wall clock now decides, and a node goes back only if no wall clock is near its time. A
leader remembers which of its entries no peer's heartbeat has confirmed yet. If a peer's time proves that they were stamped behind,
it logs a [Retime](bug-058-leaps-of-cluster-time.md) for the lifetimes that they began.

The tests are `a_paused_machine_shortens_no_lifetime` and `one_paused_peer_does_not_set_the_time_back`.

Lifetimes that began just before the pause were moved too, and so lasted longer by the pause. That was [bug 161](bug-161-lifetimes-that-grow.md). [Bug 160](bug-160-woken-leader.md)
closed the time before the peer's heartbeat.
