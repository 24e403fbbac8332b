# Spreading leaders

**A dead node's groups alternate between its successors by their rank among its groups. A node whose own work fills its link sheds its coldest groups, two a second, and keeps the hottest. Retransmissions count as loss only while every neighbour is heard.**

## The problem

In [the fleet's rig](../xtask/fleet/README.md), with 9,000 packets a second for a link, the hot leader's power cut failed 3,610 updates. The timeline showed three causes.

- **One successor got every group.** The order of successors was rotated by `group / replicas`. A node's groups differ by the cluster's size, so at 6, 12 or 18 nodes they all had the same rotation. The successor led seven groups, and its neighbours three.
- **That successor was then demoted,** since its round trip had risen. All its groups moved at once, and the next node led nine for six seconds. The run had 40 elections.
- **A healthy node was demoted for 0.4 to 0.5% loss** in 12 of 19 earlier power cuts. The kernel's count includes what TCP sends again to the dead node, and every repeated dial.

## The choice

| what | how | what else was considered |
|---|---|---|
| Successors | The rotation is the number of earlier groups with the same preferred leader. Every replica works it out from its map. On three nodes nothing changes. | A hash of the group gives a node with three groups one successor in a quarter of the cases. |
| Overload | A node that does a fifth more work than its neighbours, and whose round trip is over the limit of [a slow link](slow-nodes.md#the-limits), hands over its coldest group every 0.5 s. It is given none for 10 s. | The planner hears of load only once a second, by requests and not by packets, and ignores under 5,000 a second. |
| A busy node whose link is really slow | It looks the same, so shedding has five seconds to help. Then the node is demoted as before. | Never moving the hot group would leave it on a broken link. |
| Loss | Repeated dials are subtracted. While a neighbour has been silent for 0.4 to 3 s, the figure cannot rise. Its connections have timed out by then. | The kernel has no count for each peer, short of asking every socket. |

**Wrong guess.** A shed was first an ordinary transfer, which waits 100 ms for the log to drain and then gives up. Over a link with a queue no log drains so soon, and the simulator showed that nothing ever moved. It is now forced.

The benchmark counted elections as the sum of all terms, and `trust-disk` begins an epoch whose terms are about 2^50. It now counts such a leap as one election.

## Measured

On twelve idle nodes, a dead node's four groups went to one successor before, and go two to each now. The trial above failed no update, with 10 elections.
That run also had [the budget for bulk bytes](bulk-budget.md), and the two were not measured apart. The runs are in [full links](runs/full-links.md).

On three nodes, nine power cuts of the hot leader paused writes for 232 to 305 ms, and nine before this change for 237 to 305.

## What is left

- A node that has shed groups gets them back after 10 s, however often that recurs. A demotion doubles its wait, and shedding does not.
- Rank decides only between equal logs. Under load the follower with the longer log wins, so the split is even only on average.
- The hot group's successor may also inherit cold groups, since followers do not agree on which group is hot. It sheds them if it must.
