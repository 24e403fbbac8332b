# A node whose port was blocked kept leading

**A node that gets no heartbeat from any neighbour for two seconds transfers its leaderships.**

**How it showed.** A firewall dropped what arrived at one node's port. Nothing committed on the partitions that it led, for as long as that lasted.

**Cause.** The shards' connections carry both directions, so Raft went on over those that the node had dialled. Clients and forwarders must dial it, and could not.

**Fix.** Neighbours dial a node to send it heartbeats, so their silence shows the fault. Its replicas then rank as `Unreachable`, below all that
could serve. They may still lead if no other can, because every neighbour's disk may be slow. A port that is blocked only to clients is not noticed.

**Test.** `leaders_leave_a_node_whose_port_is_blocked_and_come_back`, in `sim/tests/sim/slow_node.rs`.

**Cost.** None.
