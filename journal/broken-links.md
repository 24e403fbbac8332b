# Links that break between nodes that run

**A node that cannot connect to a peer has a third node copy the connection's bytes. Nodes probe each other with new
connections, and a node that no neighbour hears gives up its leaderships.**

## The problem

A firewall cut the link between nodes 1 and 3 of three. Raft and the commit protocol went on, because they have detours of their own.
But a third of the HTTP batches sent to node 3 failed for as long as the cut lasted, in 9 runs of 9: its forwarder dialled only the leader.
Reading the code showed that the check of a node's map had no detour either. A secured node beyond the cut from the control group's
leader stopped serving its users after 15 s, and deleted no expired event.

Two relatives showed in the same stress test. A node whose own dials were reset kept leading, because it still heard every neighbour.
And an idle cluster was healthy while one node accepted no new connections, because heartbeats use old ones.

## Options

Only the last was built. The others were rejected by argument.

| option | why not |
|---|---|
| Move leaders to the nodes that everybody reaches | One cut link of three would put all leaders on one node. In a large cluster every node forwards to nodes that are not its neighbours, and nobody watches those links. |
| Forward a request twice | Each kind of request needs its own rule: batches, gets, scans, fetches, tails, groups and changes of the map. The second node would also date copies and make IDs again. |
| Fail `/readyz` | A cut has two ends, and a load balancer would take out both. |
| **Relay the connection** | One rule for every kind of request, and the retries stay where they were. |

A first design raced a detour against each connection. That would have delayed the news that a node has died, on which failover rests,
by the time that a frozen relay takes to answer. So a failed connection is reported at once, and only starts a search in the background.

The check of the map travels between system workers, so it has its own relay: after half a second with no answer, the control group's followers
ask on the node's behalf. A follower's question is later than the one that it relays, so its answer holds for both.

The far end of a relayed connection sees the relay's key. At first that let a removed node keep every right on a connection that was open, since
only a connection's own key was checked against the revoked ones. The relay now ends the connection when the key of either end is revoked.

## Costs and limits

- A relayed connection stays until it breaks or the map changes, even after the link has healed. It costs a hop, and the relay's peer thread copies its bytes.
- Each node opens one connection a second to probe a neighbour.
- Kafka's clients dial leaders themselves, and get round no broken link. The native libraries have [detours of their own](client-detours.md).

The tests are in `crates/tools/cli/tests/cluster/broken_links.rs`, and `leaders_leave_a_node_whose_own_dials_fail_and_come_back` in the simulator.
