# Bug 328: a majority that rebooted with wrong clocks overruled the nodes that had run on

**The wall clocks are believed about a short stop only once every node has said that it does not know the time.**

**How it showed.** Three machines of five lost power for 5 s, and came back with all clocks 20 s fast. Keys expired 20 s early, though two nodes had known the time throughout.

**Cause.** The three heard each other first, and their clocks were a majority. They believed a stop of 25 s, and then outvoted the other two.

**Fix.** The stop stays in doubt while any node is unheard, and a node that knows the time ends the doubt. Not all nodes are neighbours, so each heartbeat says within how many
hops nobody knows the time. That is one more than the least that the sender's neighbours have said, or zero if one is silent. A node believes the clocks once
the count reaches the number of other nodes. As in the vote, a node that is recorded as down and holds no replica is not awaited. The rule applies [from cluster version 3](bug-372-doubt-below-version-3.md).

**What we tried first.** A wait of a second for the neighbours. It helps only if the node that ran on is heard in that second. It also showed [bug 329](bug-329-abort-of-an-old-id.md).

**Test.** `wrong_clocks_make_no_stop_while_some_node_has_run_on`, in `sim/tests/clocks.rs`.

**Cost.** After all machines reboot, the doubt lasts about 0.1 s longer for each node of the cluster. If a node stays down, it lasts until that node's replicas have moved or an operator accepts
the clocks. Meanwhile, timers from before the stop are late by its length, and requests for their keys wait for that long. Stops in one doubt add up, and a sum of over 30 s needs an operator.
A heartbeat is 1 to 5 bytes longer.
