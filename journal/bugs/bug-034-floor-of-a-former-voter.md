# Bug 34: after a power cut at the end of a move, nobody could be elected

**A replica that is not a voter of the newest membership adds to the floor only what it has applied.**

**How it showed.** A voter that had just left had the longest log, and did not know that it had left. Its log became
everybody's floor.

**Cause.** Its peers ignored its requests for votes, and no other log reached the floor.

**Fix.** Whatever has committed is with the voters of the newest membership, so the rest of its log is not needed.

**Test.** `a_group_recovers_from_a_power_cut_at_the_end_of_a_move`, in `sim/tests/sim/restarts/`.

**Cost.** None.

**Review.** The test had come to pass without the fix, as had [that of bug 26](bug-026-floor-of-a-dead-peer.md). Seven of its ten seeds now fail without it.
