# Changing a member's rack

**A node that restarts with another `--rack` proposes `SetRack`. The planner balances nothing while only some nodes have a rack.**

## The problem

The rack was fixed at the join, and `--rack` at a restart was ignored in silence. Six nodes that were given three racks that way looked healthy, and lost 16 of 48 partitions with one rack.

## The rule

The planner already moves groups out of copysets that the ring no longer has, so a change of rack needs only a change of the map.

- A node that changes its rack takes the place on the ring that a newcomer would. Only the copysets around its old and new places change.
- Nodes with no rack count as one rack. If 3 of 100 nodes had racks, every copyset would have two of those three. So balancing waits for the last node, and the status says so.
  Repairs and drains do not wait.
- After any change of rack, the ring is ordered afresh if that takes a quarter of the copysets off the busiest node.
  At first that was done when the last node got its rack, which was [bug 6003](bugs/bug-6003-ring-ordered-at-the-wrong-time.md).
- A node that is started with no `--rack` keeps its own. The flag was ignored at restarts before, so service files may lack it.

## Options

| option | why not |
|---|---|
| Refuse to start | The remedy would be to replace every node. |
| Wait until no rack has changed for some minutes | A new leader of the control group would forget the timer, and a rolling restart makes one. |
| Ignore all racks while some are missing | One node that joins without the flag would undo the spread of the whole cluster. |

## What is left

A cluster whose nodes all have one and the same rack gets no such wait when it is split into three, and moves replicas more than once.
In the planner's test rig, with 39 nodes, 512 groups and a restart every 20 s, that took 9,955 to 11,998 copies for 1,536 replicas, and one node held all 512 groups for a while. It ended even.
The planner cannot tell such a moment from racks that are meant to be unequal, where it must keep replicas apart.
