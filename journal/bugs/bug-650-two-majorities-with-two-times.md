# Bug 650: two majorities keep two times, and the later one ages the other's lifetimes

**This is open. It needs a pause of machines with their clocks, a cut network, and a clone or a sparse cluster.**

**How it shows.** A node and the clone of a second are paused, wake, and confirm a key by their old time. The second's original and the third ran on,
out of their reach. When the clone is gone, the first node takes their time, and the key ends early by the pause. The simulator's seed 20001526
showed it at `d0dfa3ec`, with an event and a pause of 0.8 s.

**Cause.** A leap is disputed unless the clock that overrules a node was in a majority as lately as that node. This counts on any two majorities
sharing a machine, which then disputes the leap for all. A clone breaks that. So do nodes that have different neighbours, for as long as the two sides
do not hear each other. By argument only, so does the loss of the shared machine's disk.

**Options.** A node could report when it was last without a majority, but here neither side ever was. Disputing every leap is safe, and
would make keys wait after each pause of one machine.

**Test.** `a_node_that_is_paused_with_the_clone_of_another_ends_no_lifetime_early`.
