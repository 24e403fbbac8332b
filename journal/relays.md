# Relays

**A leader sends a busy partition's readers to *relays* as soon as its followers send far more than other nodes, and does not wait for a link to fill. A relay has no replica. It takes one copy from a follower, and has the leader confirm each new reader.** This follows [placing-readers](placing-readers.md).

## The problem

In [the fleet's rig](../xtask/fleet/README.md), thirty readers of the hot partition need 210 MB/s, and its three replicas have 70 each. They fell behind for good.
Ten readers fit, but not while one replica was dead and then catching up. They were 1.5 to 2.4 s late, where the aim is 1 s.

## When, and where

| option | why not, or why |
|---|---|
| Name a relay once every replica's link is full, as first designed | Finding that takes about a second, which is all the time that there is. Not built. |
| Treat every node as a follower, and deal by bytes | Each relay gets one reader, and costs a follower one copy. Nothing is gained. Not built. |
| **Fill relays in a fixed order, up to what the least loaded follower sends** | A new relay costs that follower what the reader would have, and so raises the level. With *n* readers, followers and relays each send about √*n* copies. No capacity need be known. |

- **Relays begin** when that level is two readers and 10 MB/s above the idlest node, or the followers are full. So a small job never pays the hop.
- **The order and each relay's follower follow from the map.** So the leader keeps no list of relays, a new leader fills the same ones, and no message or format changed.
- **A reader's rate is measured by its events' own times.** What it is sent is too little on a full link, where the choice matters most.

## What a relay keeps

[`Rings`](../crates/core/fanout/src/rings.rs) holds the last two seconds of each feed. The feed is a tail that no leader redirects.

- **A ring belongs to one stream ID and one epoch.** The relay asks the leader for each new reader, [as a replica does](../crates/io/server/src/fanout/read_index.rs), and the reader uses only the rings of the epoch that it was told. The first design dropped the ring whenever the feed moved, which would have sent every reader back at each election.
- **A reader whose offset no ring has opens another ring,** and moves to the older one when it catches up. The first design had forwarded fetches for that. One rule now covers a late reader, a slow one and a new epoch, and none costs the replicas more than it did.
- **A relay gives no verdict.** After a deletion, retention, a drop, or a second with few events, it sends the reader back, and the leader says why. Rights and quotas apply as to any tail, since only the source of the pages differs.
- **A node has at most 32 rings,** which share 16 to 128 MiB.

The libraries changed only to accept any member as `preferred_follower`. An older one takes a follower instead.

## What else made readers late

Relays alone left `hot-follower` 1.3 to 1.5 s late, and `hot-leader` 1.3 s.

- **The updates themselves were late.** The benchmark counts from when an update was due, and some took 1.1 s. When the hot leader stalled for 100 ms, a coordinator's guess moved to the next replica, which was the dead one. A Decide is not resent, so it waited out its second. The guess now skips nodes that are down, and for half a second only resends follow it.
- **Feeds stayed on the follower that was elected,** whose limit on bulk was 15 MB/s. A feed now looks every 200 ms whether its replica leads. At first it looked every 3 s.
- **An election looked like a dead follower.** The Rust library leaves one after 60 ms of silence, and keep-alives were 100 ms apart. So all readers went to the new leader, and avoided a healthy follower for 30 s. Followers and relays now send one after 30 ms, and keep a hot partition's readers through 0.5 s without events. The price is that a follower which has lost only its leader delays those readers by that long.

The last two were not measured apart. The runs are in [full links](runs/full-links.md).

## Kafka's consumers

A leader deals them among the replicas by the same rule, as their *preferred read replica*. That needs version 11 of Fetch. A consumer with a `client.rack` stays in its rack.
Only the Java client and librdkafka are dealt: see [below](#what-a-second-reading-found).

They get no relays. Java's client takes only a node that the metadata lists as a replica. Every node would have to list the relays, as replicas out of sync, and monitors would report the partition as under-replicated.
Nor does a follower return a consumer, because only an error can do that. The client comes back by itself after some minutes.

## What a second reading found

**Two Kafka clients never left a dead follower.** At first every consumer was dealt. Four consumers of each client, with default settings, read 150 events of 8 KB a second from three nodes. Each cell is the latest of the four in one run.

| client | a follower is killed for good | killed for 6 s | the same, with no dealing |
|---|--:|--:|--:|
| Java 4.4 | 0.3 s | 0.4 s | 0.6 s |
| librdkafka 2.16 | 0.3 s | 0.2 s | 0.3 s |
| sarama 1.62 | 4.4 s | 4.6 s | 0.4 s |
| franz-go 1.22 | **stopped** | 8.2 s | 0.3 s |
| KafkaJS 2.2 | **stopped** | **stopped** | up to 14 s, if that node was its coordinator |

The stopped ones read nothing in the remaining 45 s or more. They keep a preferred replica for thirty and five minutes. KafkaJS also paused for about 4 s whenever it was dealt. So a leader now deals only the clients that name themselves as one of the first two.
No client missed or reordered an event. KafkaJS repeated some after its coordinator moved, as it does with no dealing. A follower that is frozen, and not killed, held Java's consumer for its request timeout of 30 s, and librdkafka's for over 50 s.
That is the client's wait for its fetch, and is no cost of dealing: with none, a frozen leader held `kcat` for 61 s in one run. The protocol lets no other node end that wait.

**Readers could stay for a minute where they fell behind.** This was found by reading, after [forty machines](runs/forty-machines-with-budgets.md#why-bulk-bytes-were-slow) had readers 50 s late.

- A relay kept a reader however far it fell behind. It now returns one that loses ground, as a follower does.
- A follower took a reader that was 100,000 events behind for a replay, and kept it until it had caught up. That is under 3 s of a hot partition. It now returns one that the end runs away from.
- A feed stayed at a follower with no room. It now moves to the other after 0.3 s behind. With `packets=9000`, `hot-leader` was still 3.0 s late in one run, so this shows no gain by itself.

With all three, one run each of that trial, `hot-follower` (1.2 s late) and `crowd` (consumers' p99 of 2.1 s) failed no update, at a load average of about 120.

## What is left

- In a cluster of over 64 nodes a leader hears only its neighbours, so only those become relays.
- Relays do not feed relays. So a follower's link bounds the readers at about the square of the copies that it carries.
- A reader that was already behind at a relay can get events for two seconds after their deletion, as it can from its socket's buffer. A new reader cannot.
- The simulator runs the rings, the plan, the placement and the leader's answer. The feed's timeouts, deletions on request and rights are tested only on real processes.
