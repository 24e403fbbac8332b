# Crashed calls counted for a sixth of their memory

**Each [crashed call](bug-270-crashing-event.md) that a group remembers counts for its own size, besides its ranges.**

A member can announce a call of one event, leave and join again, until its group remembers over 256 calls. Each counted for 64 bytes, and takes about 380. So groups could take six times their
[pool](../client-memory.md). This was found by reading, and was not tried on a node.

The test is `a_call_of_one_event_counts_for_all_that_it_takes`, in the groups crate. There is no cost.
