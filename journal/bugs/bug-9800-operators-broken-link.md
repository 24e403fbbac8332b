# Bug 9800: the operator's broken link stopped backups

**A request that only one member can answer looks for a detour by itself.**

**Found by** an independent test that followed the manual as a user.

**How it showed.** Only the operator's machine could not reach one node. Its batches committed everywhere, but the status said "No leader", and `backup create` and `follow` failed for the same reason.

**Cause.** A client sought a detour only for a leader that a call had made a suspect. The status and backups bypass the dispatcher, so they made none.

**Fix.** Their connections give the usual way 250 ms, and then also try up to three other members. So do those of the commands that ask one member, such as `upgrade` and `trust-disk`. Calls and tails do not, because after a node's death every client would.

**Test.** `the_status_and_backups_reach_a_node_that_only_other_nodes_reach`, with dropped and with refused packets.

**Cost.** Until the map has a dead node as silent, each attempt to reach it also asks up to three others. A backup keeps its detour until that connection ends. The status no longer shows the operator's own broken link.
