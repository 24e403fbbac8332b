# Bug 3003: tied votes keep the time of a large cluster split

**Open for clusters of over 64 nodes. Batches with chosen IDs can be refused until an operator accepts the clocks.**

**Who found it.** Seed 93007333 with `--transactions`, on `ccc60db2`.

**How it showed.** Four machines of six were paused with their clocks for 1.2 s. Three then stayed that far behind the others. A client dated a batch by its home, which was ahead, and the partition of its ID refused every copy as from the future.

**Cause.** A node follows the upper median of its neighbours, or one neighbour that a majority has agreed with. A node that is ahead and has exactly half of its votes keeps its time, but has no majority, so no neighbour follows it.

**Fix.** In a cluster of up to 64 nodes, all now vote with each other, so a tie moves all of them forward. Larger ones have no fix.
Nodes could relay that half of some neighbourhood has had a time, and all follow that. It was not built, because two fast clocks would then move the whole cluster forward, and a wait is the lesser harm.
What is left to try is a set of voters that all nodes share, such as the control group's.

**It could also date events ahead.** After a minute the side that was behind stepped to the wall clocks. All nodes take a step, so the other side was then ahead by the pause (seeds 9000320 with `--mixed`, and 8703028 with `--backups --indexed`). A node now takes no step while it hears a later time. One that hears only its own side still can, which is argued. Seed 9000320 still fails, as no transaction commits while the time stays split; we did not trace that further.

**Cost.** None.

**Test.** `a_paused_neighbourhood_comes_to_agree_with_neighbours_whose_votes_are_tied` is expected to fail. It first shows that a small cluster agrees, and that accepting the clocks helps.
