# Time, when a clock may be wrong

**Decision.** Entries carry bounds on the time, taken from the clocks of a node and its neighbours. A
lifetime starts at the upper bound and ends by the lower.

This is about one wrong clock. [cluster-time.md](cluster-time.md) builds on it, for when most are.

## The problem

TTLs and the memory of request IDs need wall time, in a log that every replica applies alike. So
the leader stamps each entry. A leader whose clock is a day fast would then expire every
idempotency key at once, and a payment could be made twice.

## Options

1. **A node that disagrees with its peers refuses to lead.** With one node down, the two left
   cannot tell which is wrong, and both refuse.
2. **Never stamp later than the peers' clocks.** This was our first idea, and it is not enough: a
   *slow* leader starts a lifetime in the past, and the next leader ends it at once.
3. **Stamp an interval.** Chosen. A node sorts its own clock with its neighbours', which
   heartbeats carry. With an odd number both ends are the median; with an even number they are the
   middle two. Lifetimes start from the later end, and are ended by the earlier.

So a node with a wrong clock goes on leading, with the right time. With only two clocks, one of
them wrong, things expire late rather than early.

A reading is an interval too. A heartbeat echoes one of ours, so it was sent between that one and
its own arrival. At first we took the arrival alone, and allowed a second's tolerance on a TTL. But
then a node waking from a pause thinks that everyone else is slow, and the simulator saw keys go
half a second early with every clock sound. Now the tolerance is only what sound clocks differ by.

No answer to a read or a batch depends on any of this: only when things expire does.
