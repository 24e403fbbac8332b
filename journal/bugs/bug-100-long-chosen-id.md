# A long chosen ID could not be inspected or cancelled

**A node forwards an inspection or a cancellation, even a `direct` one, if making its ID private may have moved the
ID.**

On a secured cluster, `inspect` and `cancel` of a chosen ID of over 224 bytes often ran out of time. A user's private
form of an ID keeps only 224 bytes of what it is routed by, so it can be on another partition. The library went on
asking the leader of the partition that it had computed.

The private form cannot change, because stored IDs have it. Forwarding repairs every library at once, and costs such a
call one more hop.

The test is `a_users_longest_ids_are_inspected_and_cancelled`, on real processes.

**Review.** It held for long routing keys too, by HTTP, and with cancellations that raced their batches at other nodes.
