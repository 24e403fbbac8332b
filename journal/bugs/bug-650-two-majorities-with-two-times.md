# Bug 650: two majorities keep two times, and the later one ages the other's lifetimes

**This is fixed, unless the whole paused side reboots first. It needed a pause of machines with their clocks, a cut network, and a clone or a sparse cluster.**

**How it shows.** A node and the clone of a second are paused, wake, and confirm a key by their old time. The second's original and the third ran on,
out of their reach. When the clone is gone, the first node takes their time, and the key ends early by the pause. The simulator's seed 20001526
showed it at `d0dfa3ec`, with an event and a pause of 0.8 s.

**Cause.** A leap is disputed unless the clock that overrules a node was in a majority as lately as that node. This counts on any two majorities
sharing a machine, which then disputes the leap for all. A clone breaks that. So do nodes that have different neighbours, for as long as the two sides
do not hear each other. By argument only, so does the loss of the shared machine's disk.

**Options.** A node could report when it was last without a majority, but here neither side ever was. Disputing every leap is safe, and
would make keys wait after each pause of one machine.

**Test.** `a_node_that_is_paused_with_the_clone_of_another_ends_no_lifetime_early`.

**Fix.** A node remembers which machines, by boot ID, had its time when a majority last agreed with it. A leap is disputed unless one of those
companions ran through the pause. It waits up to 4 s for them, and a new leader waits for a follower that may yet dispute.

What failed on the way:

- Incarnations as names. A companion that restarted was then a stranger, and a pause of one machine held keys up.
- Companions in memory only. The woken node in the clone's story restarts itself, so they are in the WAL.
- Counting only our own majorities. A node at the edge of the paused side has none, leapt with no dispute, and led the log.
- Counting any peer that agrees. Two of seven that were paused then moved older keys, though they had confirmed nothing.
- Always waiting the full 4 s. The side that ran on caught up and led by itself in that time. The wait now ends once every neighbour has been heard,
  which takes about 0.2 s. That side could in theory be quicker still, and no seed has shown it.

The case of a lost disk was a wrong guess. Its test passes without the fix too: an empty node has no vote until the others have met and replaced it.
