# A thousand nodes

**Decision.** No node keeps in touch with more than a few others while the cluster is idle. A new map travels
as changes, down a tree. The control group's leader polls at a fixed rate, and repair is paced for the whole
cluster. Most of the rest applies only above 64 nodes, which the code calls a *large* cluster.

## What broke at each size

`cargo xtask fleet` starts five seeds and lets the other nodes join them, with 4.1 partitions for each node. It
runs them as processes on one shared 32-core machine, with their data in memory, and in the simulator. These are
single runs of the idle cluster, before any change.

| nodes | | median node: kB/s sent | connections | control leader: kB/s sent | connections | CPU |
|--:|---|--:|--:|--:|--:|--:|
| 10 | processes | 13 | 20 | 11 | 18 | 3.4% |
| 100 | processes | 16 | 27 | 110 | 176 | 12% |
| 200 | processes | 17 | 27 | 195 | 311 | 18% |
| 300 | simulated | 65 | 26 | 4,100 | 588 | |
| 1,000 | simulated | 153 | 26 | 43,700 | 1,946 | |

**At 100, heartbeats never stopped.** A node with no partition took the control group's five nodes for its
neighbours, and every node begins with none. A node also answered whoever sent it heartbeats. So two nodes that had
once been neighbours answered each other for ever, and each voter had the whole fleet. The
[40-node runs](fleet.md) did not show it, as all their nodes were founders. A heartbeat now says whether its sender
takes the receiver for a neighbour, and only those are answered. In a large cluster a node with no partition
turns to the ring instead. A system worker's connection that has carried nothing for ten seconds is closed, since
each open one costs a system call in every flush.

**At 300, maps were still being sent five seconds after forming.** We take the rise in the table for that: every
peer that was behind got the whole map, up to five times a second. The leader's heartbeats alone would be 1 MB/s at
1,000 nodes. And once the voters no longer have everyone as a neighbour, a map must go round the ring, two nodes for
each heartbeat. By arithmetic that is 25 s at 1,000 nodes.

**At 1,000, our own fix was quadratic.** Every node now replays every join, and a join searched the whole ring for
its place. The simulator spent two thirds of its time there. Until the partitions are placed that search is
wasted, so a large cluster skips it.

## How a map travels

Only the chosen options were built. The others were weighed by argument.

| what is sent | |
|---|---|
| the whole map | It grows with the fleet, and goes to every node for every change. |
| a difference between two maps | Nodes skip versions, so a sender seldom has the peer's version to compare with. |
| **the control group's log entries** | As in KRaft. Applying them is already deterministic, and any node can pass them on. |

Each node keeps the last 128 KiB of changes in memory. A peer that is further behind, or silent, gets the whole
map. So does one across a jump of the version, which is what `trust-disk` causes. The simulator already compares
any two maps of one version, so every seed checks the replay.

| by which way | |
|---|---|
| more neighbours, across the ring | Each costs 20 messages a second for ever, and becomes an attestor and a clock to vote with. |
| from the leader to every node | One core then opens a thousand connections for each change. |
| **down a tree, eight to a node** | It costs nothing while idle. Silent nodes are left out, and the neighbours repair what is lost. |

## Found by reading, and changed before they could break

None of these was measured on its own.

- **Joining.** Each attempt fetched ten whole maps, and so did advertising a Kafka address. Attempts were 10 to
  500 ms apart, with no jitter. Only the leader's answer to an admission now has a map, and the pauses grow with the
  fleet. A seed serves maps in turns, because the same thread reads the control group's heartbeats.
- **Epochs.** A node saved each new peer's epoch with three syncs, one peer at a time. Under load it meets every
  other node within seconds. One write now saves all that are waiting. Each is still saved before it takes effect.
- **The planner** opened a connection to every node at once, and gave them two seconds. Its polls are now 5 ms apart.
- **The first placement** put the last 96 of 4,096 partitions on the first 98 nodes, which the planner would then
  have had to even out. They are now spread round the ring.
- **Repair** was bounded only for each node. At most 256 partitions now move at once, those with the fewest copies
  first. A move that silent nodes hold up does not count, so it cannot stop the rest. At first a move counted only
  if some report named its leader, and the 1,000-node simulation passed the bound. We take that for leads that passed
  between two polls.
- **A network partition** already replaced nobody while a quarter of the nodes were silent. But once it had half
  healed, the rest were overdue, and were replaced at once. Their wait now starts again.
- **Pressure reports** went to every node four times a second, each over a system worker's connection. Even nodes
  fill their disks together, so that was four million messages a second. They now use the shards' connections, and
  are limited to 250 a second for a node. They are still quadratic, at that bounded rate.
- **Clients** refreshed from whichever node they had asked least lately, and so connected to all in the end. They
  now ask nodes that have answered them, close connections that are idle for five minutes, and avoid the nodes
  that the map has as silent. Coordinators avoid those too. Idle connections between shards close as well.
- **Kafka's metadata** for a wide topic asked a third of the nodes. A large cluster answers that from its map.
- **`kore cluster status`** asks 256 nodes at a time, and shows racks. The console needed only that bound.

