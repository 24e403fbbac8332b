# A change stream reordered a key's adds

**An add to a table with a change stream locks its key exclusively, as a put does.**

A client deposited 100, got its receipt, and then withdrew 100. The change stream said -100 and then 0. No fault was
needed.

Unbounded and escrow adds shared their lock. The deposit was acknowledged at its home while its Resolve was on its way,
and the withdrawal was applied first. A get takes a lock to avoid such a sum, but a change stream publishes the stored
sum at every write.

The coordinator encodes a sub-batch's locks, and the log holds them. So old entries replay as they did, and the fix
needs no cluster version.

The test is the story `a_change_stream_has_adds_in_their_order`.
The workload of timers, in the simulator and the fault suite, now also checks the order of each key's adds.

The cost is that adds to one such counter take turns, each for a round trip, unless the counter is on their home. It was
not measured.

[hot-balance](../hot-balance.md) has that cost, and lets such adds share their lock at home.
