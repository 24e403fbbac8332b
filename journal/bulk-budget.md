# One budget for bulk bytes

**Each node has one limit for pushes, fetches, snapshots and backfill. There is none until the node's heartbeats queue on its link. The limit then follows the queue, so it needs no setting.**

## The problem

Readers were sent events as fast as TCP took them. With thirty groups on the hot partition, its replicas' links had queues of 20 to 60 ms a packet, and an update crosses them about six times.
In [the fleet's rig](../xtask/fleet/README.md), `crowd` failed 3,404 of 16,000 updates. When the rig's relay itself sent readers' bytes last, none failed.

## The options

| option | why not, or why |
|---|---|
| A configured rate, like Kafka's quotas | Nobody knows what a cloud's link carries today, and the default would be wrong. |
| Priorities in the kernel, or `TCP_NOTSENT_LOWAT` | The queue is in the hypervisor or a switch. Not built. |
| TCP's own round trips | They include delayed acknowledgements, which are 40 ms on loopback too. Not built. |
| **The heartbeats' round trips** | They exist, and cost no packet. A neighbour's queue lengthens one of them, and only the node's own lengthens all. |

## How it works

[`BulkRate`](../crates/core/node/src/bulk/rate.rs) takes a sample every 100 ms. Each neighbour's round trip is compared with its least of the last ten seconds, and the *queue* is the smallest rise.

- **A busy host is not a full link.** Twice the lateness of the system worker's timer is taken off: its own, or the least that any neighbour reports. Delay that every neighbour has too is tolerated, up to 25 ms.
- **A queue of 8 ms that stands for three samples cuts the limit** by a tenth to a half, so as to drain it in 0.4 s. The limit returns quickly to 85% of the rate that caused the queue, and probes from there.
- **Nobody starves.** The limit is at least 2 MB/s, no sender waits for over half a second, and under 4 KiB is not bulk.
- **Senders take turns in order,** with pages that shrink as more of them wait. A turn is a place in a count of bytes. A fair lock would have been shorter, but a consumer that stalls while it is handed the lock would stop all the others.
- **The rate applies in each direction.** A node that receives snapshots from four peers sees the queue that none of them does, and slows its requests.

Without a limit, a push costs one load and one addition more.

## What went wrong

The first controller cut at two samples over 5 ms. It failed no update, but it held readers back for nothing, and they were 3.8 s late in `hot-follower`.

- **Pushes come in bursts,** since all readers wake together. A link at 60% then often shows 10 ms to two heartbeats in a row. Hence three samples, and 8 ms.
- **The hot leader is short of packets, and not of bytes.** Its small queue cut a limit from 5 MB/s, which then took seven seconds to reach 43. While most bytes are not bulk, the tolerance is now 25 ms and the limit grows by 8% a sample.
- **A limit on little bulk says nothing of the link.** That leader still had one of 5 MB/s when a follower died. It took itself for full, and gave all its readers to the other follower, where they were 1.8 s late. Bulk that is under a quarter of the bytes now starts no limit.
- **A longer route looked like a queue.** The rig raises its round trip just before an empty node returns. The sender's limit fell to 2 MB/s and took six seconds to climb, so a snapshot came at 55 MB/s. A node with no bulk now takes the last second's round trips for its base, and growth speeds up geometrically.

## Measured

`crowd` failed none of its updates, and the three replicas' links carried about 65 of their 70 MB/s. The runs are in [full links](runs/full-links.md).

On loopback, with a load average of 150 on 32 cores, no node set a limit or made a sender wait in two runs of 28 s. In one, twenty groups took 30 MB/s from each node. The other was overloaded, and most of its updates failed.
The main job at full rate was not run.

## What a second reading found

Three delays that were no queue cut the limit to its floor, on links that were nearly idle. Each cell is one run on three nodes with twenty groups, and gives the consumers' p99. Every answer was verified.

| what happened | before | now | the change |
|---|--:|--:|---|
| The neighbour at 4 ms died, and the other was at 34 ms. | 10.3 s | 0.4 s | Each neighbour has its own least round trip. |
| Every round trip rose from 4 to 44 ms, under load. | 10.8 s | 0.9 s | A delay that is level after a second, though the node has sent less than before it, is a longer route. Being level is not enough: a small buffer stays full while the sockets empty after a burst. |
| On loopback, one neighbour was dead, and the other ran for 10 ms in every 90. | 7.1 s | 0.4 s | Heartbeats carry the sender's lateness. |

A node that heard no neighbour also kept its limit for ever. It now loses it after ten seconds.

**What held.** Twenty-four `kcat` consumers shared links of 12 MB/s through the hot leader's power cut, with large and small limits on a fetch. All kept moving, and each read all 2,495 events once and in order.

## On hosts that stall

On [forty machines](runs/forty-machines-old-and-new.md#on-fair-hosts), round trips rose whenever a host took the cores that carry a node's packets. Limits then fell to a tenth of what the links carried, and readers were later than with no budget.
**A cut now leaves three quarters of the most that the node has sent in a second with no queue.** That rate is forgotten if a queue stands while the limit is all used, or for 2 s.

Forgetting it only after 2 s was tried first. In the unit tests' model of a link that slows down, the queue then reached 0.5 s, and 9 of 45 capacities had not settled after 8 s. With both rules, all had.
In the rig, one run each of `crowd` and `hot-follower` failed no update. The consumers' p99 was 0.44 s in the first, and readers were 0.56 s late in the second.
Later runs, at a load average over 200, say nothing of the rule. Three of `hot-leader` failed 4,900 to 11,600 updates, with generators 2 to 5 s late, and the build without it failed 5,200 beside them.
`two-in-a-row` failed 17,400 then. `big-events` and `hot-leader packets=9000` failed none, and readers were 5 to 7 s late.
The gain on separate machines is not shown: the next sitting's were overloaded with any build.

## What is left

- A node that hears one neighbour cannot tell whose link has the queue. With a third node dead, an idle link's limit fell to 2 MB/s beside a full one, and readers were 2.3 s late.
- The limit is on bytes. A link that commits fill with packets is helped only by [shedding leaders](spreading-leaders.md).
- Scans and backups have limits of their own, and are not counted.
- A cluster of one node has no heartbeats, and so no limit.
