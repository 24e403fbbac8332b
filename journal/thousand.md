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

None of these was measured on its own, and the simulator corrected two of them.

- **Joining.** Each attempt fetched ten whole maps, and so did advertising a Kafka address. Attempts were 10 to
  500 ms apart, with no jitter. Only the leader's answer to an admission now has a map, and the pauses grow with the
  fleet. A seed serves maps in turns, because the same thread reads the control group's heartbeats.
- **Epochs.** A node saved each new peer's epoch with three syncs, one peer at a time. Under load it meets every
  other node within seconds. One write now saves all that are waiting. Each is still saved before it takes effect.
- **The planner** opened a connection to every node at once, and gave them two seconds. Its polls are now 5 ms apart.
- **The first placement** put the last 96 of 4,096 partitions on the first 98 nodes, which the planner would then
  have had to even out. They are now spread round the ring.
- **Repair** was bounded only for each node. At most 256 partitions now move at once, those with the fewest copies
  first. A move that silent nodes hold up does not count, so it cannot stop the rest. At first only the planner kept
  count, and the 1,000-node simulation passed the bound twice, the second time with 272. We first blamed reports
  that named no leader. The likelier cause is a plan made from a map that lacked the last plan's moves. The map
  itself now enforces the bound.
- **A network partition** already replaced nobody while a quarter of the nodes were silent. But once it had half
  healed, the rest were overdue, and were replaced at once. Their wait now starts again. The 1,000-node simulation
  then found the same at the other end. The cut came in the middle of a round of polls, so the map had under a quarter
  as silent when the first were due. Nodes that have just missed a poll now count too.
- **Pressure reports** went to every node four times a second, each over a system worker's connection. Even nodes
  fill their disks together, so that was four million messages a second. They now use the shards' connections, and
  are limited to 250 a second for a node. They are still quadratic, at that bounded rate.
- **Clients** refreshed from whichever node they had asked least lately, and so connected to all in the end. They
  now ask nodes that have answered them, close connections that are idle for five minutes, and avoid the nodes
  that the map has as silent. Coordinators avoid those too. Idle connections between shards close as well.
- **Kafka's metadata** for a wide topic asked a third of the nodes. A large cluster answers that from its map.
- **`kore cluster status`** asks 256 nodes at a time, and shows racks. The console needed only that bound.

One more was found by counting wake-ups. An idle node's log grows by its marks, and each report of that growth
counted as activity, which kept the node on its quick timers for two seconds. With a small log that was most of the
time.

## After the changes

![Costs against the cluster's size](runs/figures/fleet.svg)

| nodes | | formed in, s | median node: kB/s sent | connections | CPU | MB | control leader: kB/s sent | connections | CPU |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 | processes | 0.5 | 8.8 | 14 | 2.4% | 33 | 11 | 20 | 2.9% |
| 100 | processes | 1.2 | 7.3 | 14 | 1.5% | 33 | 13 | 18 | 5.2% |
| 200 | processes | 2.7 | 7.5 | 14 | 1.6% | 35 | 16 | 20 | 7.5% |
| 300 | simulated | 0.3 | 7.1 | 12 | | | 10 | 16 | |
| 1,000 | simulated | 0.4 | 7.0 | 12 | | | 10 | 16 | |

The machine was busy with other work, so trust the counts more than the times. Forming took longer than before at
200 nodes, 2.7 s against 1.2; the longer pauses between attempts to join may be why. Simulated nodes have no CPU to
run short of, and their time is counted from the last join, so it says little. The leader's CPU grows until it polls
200 nodes a second. Its traffic leaves out most of those polls, whose connections are too brief to be seen.

## Faults

**In the simulator,** `large_cluster.rs` tells one story under traffic, on 70 nodes in every test run and on 1,000
by hand. Three racks of ten are cut off for twice `--replace-after`, and then the control leader's rack loses power.
On 1,000 nodes a change reached every node within 0.1 s, no replica moved during the cut, and every group had a leader
0.3 s after the rack was lost. The rack was replaced in 35 s, with never more than 256 partitions moving, and **the
history passed its check.** That is one run, of 13 minutes of CPU and 8.6 GB. Before it, three had failed on the
mistakes in repair that are described above, and one had ended without a verdict after it replaced the rack in 37 s.

**On real processes,** with `kore bench orders --uniform --expect-faults`. The machine had a load average of 150 to
270 on its 32 cores, and the nodes had a low priority, so the latencies mean nothing.

- 100 nodes took 1,000 updates a second. Three racks of ten were frozen for 30 s, with `--replace-after 20s`, and no
  replica was copied. Then the control leader's rack was killed, and was replaced. 120,546 updates were verified.
  Writes paused for up to 1.7 s at the first fault and 3.5 s at the second. 495 updates failed, in a later spell when
  the median took seconds and live nodes missed their status. We take that for the machine, but did not show it. The
  other racks and the lost one were then all started at once from their disks, and were healthy in 4 s.
- 200 nodes with 4,096 partitions swamped the machine at 2,000 updates a second. Three adjacent racks were frozen for
  22 s, so some partitions had no majority. No answer was wrong, but **769 checks could not be made in time, and the
  run was not verified.** The lost rack was replaced, in waves of at most 256 partitions.
- 500 idle nodes formed, but **never became healthy** on what little CPU they were left. The one problem that we saw
  was a lost majority on the ring's last copyset, which has two of the seeds. We did not find out more.

## What is left

- Under load every node talks to every other, as two-phase commit does. [Fewer packets](packets.md) cannot help
  when a pair has one message in several seconds.
- A client is still sent the whole map when it refreshes, and each node writes the whole map to its log.
- `accept-clocks` still goes from neighbour to neighbour.

## A thousand real processes

**The question.** Do 1,000 processes with 4,096 partitions form within two minutes, idle under 3% of a core each, and take verified load through a network
partition, a rack's power cut and the loss of the control leader? Under a light load 250 of them fill 16 cores, so one machine cannot say. Twenty
eight-core machines are the fewest with room to spare.

**They form, serve and heal, but idle at 3.4%.** These are single runs, with one shard for each node, a log of 32 or 64 MiB, and three Raft groups for each node. All three loads were verified.

| | 250 on 16 cores | 1,000 on twenty VMs, each a rack |
|---|---|---|
| healthy after | 3 s | 14 s |
| an idle node's CPU: median, most | 2.5%, 11% | 2.6 to 4.5% by machine, 23% |
| the load | 500 updates a second | 1,000, with a p50 of about 25 ms |
| three racks cut off for 15 s | | 120 of 130,000 failed, some of them earlier, while nodes first met |
| the control leader's rack is killed, or loses power | none failed; writes paused for 2.4 s | 1 of 45,000 failed; writes paused for 5 s |
| healthy again, with `--replace-after` | within 36 s, with 15 s | within 65 s, with 40 s |

A rack of the 1,000 also lost power between the two loads, and was replaced within 68 s. An idle node wakes about 330 times a second, and half of that is the system worker. Under the light load each
node took 6% of a core, mostly (we believe) because any request puts it on its quick timers. On 16 cores that compilers were also using, 250 nodes of `f7323e55` took 178 s to form.
