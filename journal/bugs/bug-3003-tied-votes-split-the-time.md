# Bug 3003: tied votes kept the time of a large cluster split

**A node passes on that some majority has had its time, and no vote ends before such a time. A tied node that hears of no such majority gives way to an earlier one that goes on.**

**Who found it.** Seed 93007333 with `--transactions`, on `ccc60db2`.

**How it showed.** Four machines of six were paused with their clocks for 1.2 s. Three then stayed that far behind the others. A client dated a batch by its home, which was ahead, and the partition of its ID refused every copy as from the future.
After a minute the side that was behind stepped to the wall clocks, which put the other side ahead by the pause.

**Cause.** A node follows the upper median of its neighbours, or one neighbour that a majority has agreed with. A node that is ahead and has exactly half of its votes keeps its time, but has no majority, so no neighbour followed it.

**Fix.** In a cluster of up to 64 nodes, all vote with each other. In any, heartbeats carry the last agreement that a node has heard of from peers that have its time. That trusts nothing new: one majority could overrule a neighbour before. A node takes no step to the wall clocks while it hears a later time.

That left seed 9014548 with `--backups`: the two nodes that were ahead were both tied, so no majority had their time, and the paused three had one. Accepting the clocks did not help, since the gap was under a second. Such nodes now give way, as they would if they heard all three.

**What was rejected.** Relaying that half of a neighbourhood has had a time would let two fast clocks move the whole cluster. The control group's voters would be as few, and would each need a heartbeat from every node.

**Cost.** A few bytes in each heartbeat. A neighbourhood whose clocks are fast now passes tied nodes too: see [bug 3104](bug-3104-fast-minority.md).

**Tests.** `a_paused_neighbourhood_comes_to_agree_with_neighbours_whose_votes_are_tied` and `nodes_whose_votes_are_tied_give_way_to_a_paused_majority_that_goes_on`.
