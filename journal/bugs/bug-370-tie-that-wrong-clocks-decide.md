# Bug 370: wrong wall clocks decided a tie for a paused node

**Of two nodes whose times differ, the later is right if either wall clock is nearer to it, or if the wall clocks differ by as much.**

**How it showed.** Of three nodes, one was down and one was paused for 20 s. Keys were then found for 20 s after their TTLs, in two cases:

- The paused machine woke with a fast wall clock. Only that one node's clocks were wrong.
- All wall clocks were wrong. Random faults like those of `sim/tests/sim/lifetimes.rs`, with all clocks set back during some, met this in 18 runs of 600.

**Cause.** Only the later wall clock could break the tie. If it was near neither time, the tie lasted, and lifetimes end by its earlier side. If it happened to be near the paused node's time, the other node went back.

**Fix.** A node goes forward on the word of either wall clock. And a pause stops both clocks of a machine, so two wall clocks that are wrong alike still show it by their gap.

**What is left.** If most wall clocks are wrong and the paused machine's is also set on waking, nothing shows the pause. The same readings come from a node whose time is ahead, and following that would end lifetimes early.
[Bug 331](bug-331-time-of-a-paused-machine.md) narrows that to a node whose time is not steady.

**Tests.** `a_paused_machine_that_wakes_with_a_fast_wall_clock_prolongs_no_key` and `nor_does_one_that_is_paused_while_all_wall_clocks_are_wrong`, in `sim/tests/sim/clocks_outvoted.rs`. The fix costs nothing.
