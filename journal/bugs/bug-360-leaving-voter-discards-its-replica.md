# Bug 360: a leaving voter that took its place back discarded its replica

**From cluster version 3, a replacement takes its predecessor's place among a group's leaving replicas too.**

**How it showed.** Seeds 39202373 and 39203625 of the simulator, with `--compaction`, at `6129e6fd`. One disk was lost or old, and a
partition never served again.

**Cause.** The partition was moving, and the old replicas still voted. One of them started without its volume, and was replaced. That struck
it from the leaving replicas. Its volume was then mounted, and it took its place back. The map did not give it the partition, so it
discarded a complete copy, though it was still a voter. It reported that it was ready, and the next disk to be lost took the majority.

**Fix.** The replacement is leaving where its predecessor was, and so is the old node again if it returns. The replacement's replica stays
empty, like that of a newcomer whose move was called off.

A replacement also counted as having taken over while its predecessor still voted in such a group. It must now be a complete voter in every group
that it *holds*, so it waits for that move to finish. Until then it does not print `ready`, and the old disk cannot join at another address.

**Rejected.** To leave the retired node among the leaving replicas would break the rule that every holder is a member that can be asked.

**Test.** `a_leaving_voter_that_takes_its_place_back_keeps_its_replica`, in `sim/tests/sim/identity.rs`, fails without the fix.

**Cost.** A replacement may be ready later. The old disk can take its place back only while the groups that it was leaving have a leader too.
Below cluster version 3 the map must change as it did in the last release, so the replacement [waits](bug-402-leaving-voter-below-version-3.md).
