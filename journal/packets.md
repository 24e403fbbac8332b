# Fewer packets between nodes

## The decision

The shards of two nodes share one two-way connection, or several where there are few peers
(`server/src/peer/lane.rs`). Envelopes wait for company until their waits add up to a *hold*, which is
the measured round trip, at most 10 ms, scaled by how busy the node is. The node
marks the envelopes that nobody waits for, and those ride with the next packet.
On 20 four-core VMs a node's packets to and from its peers fell from about 37,000 a second to 16,000.
The hold has since been replaced by [one pacing rule](rounds.md).

## The problem

On those VMs each packet costs about 12 µs of one thread, whatever its size. The bare round trip rises
from 1.3 ms to over 10 as that thread fills, so packets set both latency and capacity. Each shard had a
one-way connection to each peer, so every write was a packet, and many drew a bare acknowledgement.

## What was measured

20 servers, 100,000 updates a second offered, the hot merchant, 1,248 clients and 150 groups. Each row is
one verified run of 10 or 12 s. Packets are thousands a second, in and out together, on one or two ordinary
nodes, from `ss -ti`; a node has 5,000 updates a second. Hosts stole 5 to 35% of the CPU, differently in each
run, so **trust the counts more than the latencies.** The first two rows are from before shards ran as tasks,
and had two shards. Compare only within one table.

| | peers' data | peers' ACKs | for each update | failed | p50, ms | bare round trip |
|---|--:|--:|--:|--:|--:|--:|
| one-way connections (7729c2d) | 27.1 | 9.6 | 3.7 | 297,000 | 333 | 13.4 |
| shared, with a hold of up to 4 ms | 13.7 | 2.6 | 1.6 | 0 | 211 | 9.1 |

| at 811c19b, with fewer ACKs | peers' data | peers' ACKs | for each update | failed | p50, ms | bare round trip |
|---|--:|--:|--:|--:|--:|--:|
| shared, with no hold | 28.5 | 2.9 | 3.1 | 0 | 175 | 11.9 |
| a hold of one round trip, up to 4 ms | 14.2 | 2.2 | 1.6 | 0 | 145 | 9.9 |
| the same under CUBIC instead of BBR | 13.2 | 2.0 | 1.5 | 0 | 155 | 9.7 |
| two round trips, up to 10 ms | 9.7 | 1.5 | 1.1 | 0 | 114 | 6.1 |

A packet between nodes is counted once in the column for each update. Sharing removed most of the ACKs, and
the hold half of the rest. The longest hold did best, so the limit is 10 ms. We kept one round trip as the
factor, since these round trips reach the limit anyway and a healthy network should not pay twice. That
exact pair of settings was not run on the VMs. The congestion control made no difference, and is left alone.

## What it costs elsewhere

Three local nodes, before and after, in alternate runs of 1 to 3 s on a shared 32-core machine. They keep a
connection for each shard, as before.

- At 100,000 updates a second, pinned, p50 was 7.0 and 15 ms before and 7.2 and 7.4 after. An update cost 138 and
  145 µs before, and 143 and 147 after. Capacity was not compared.
- `transfers --swap` made 230 and 258 a second before, and 244 and 186 after. The load average was 70, so that says little.
- With one client on two accounts, where every get follows a write, we first lost about a tenth: a median of 880 to 990
  a second became 760 to 880. With lazy waits off it made 900 to 1,290. So now nothing waits on a node that sends under
  10,000 urgent envelopes a second. That threshold came after all the runs here.

## Why this rule

A fixed period for each connection treats all alike. But six of an update's eight hops go to the four or so
nodes that share its Raft groups, and two go to any of the others. The best wait for a connection falls with the
square root of its traffic. Sending when the waits add up to the price of a packet gives just that, with no
estimate of any rate. It is the known online rule for delaying TCP's acknowledgements.

A Resolve is held for at most two holds, and not for the full 5 ms, because the next get of its keys would wait
for it. An Inquire is not lazy at all: it is rare, and a failover waits for it. Entries that hold only lingering
commands are not marked, since under load their connections always have urgent traffic.

## Bare acknowledgements

- Linux acknowledges at once when a second small segment is read with no reply in between. So a channel that
  has something waiting writes it before that read. This was not measured on its own.
- The notes of flushes were written with `MSG_MORE`, but each arriving ACK released the next note. With
  `TCP_CORK`, the system workers' connections fell from about 2,300 packets a second to 1,100.
- Once one delayed ACK has had to go alone, Linux stops delaying them. Clients and nodes now ask again after a
  pause. Clients' bare ACKs fell from about 0.73 for each answer to 0.52, and nodes' from 0.62 for each call to
  0.5, between runs that differed in other ways too.

## What is left

Clients now cause two thirds of a node's packets. A connection that makes ten calls a second cannot avoid most
ACKs, as Linux holds none for more than 40 ms. Only fewer connections for the same calls would.

Pieces of checkpoints have a connection of their own. Old entries for a follower do not, as they must stay in order
with new ones, so they can delay other messages to a node that is catching up.

## What the simulator found

Delaying lazy envelopes changed every run, and a test of leadership transfer then failed. It had been failing on 10
seeds of 150 that it does not use. A leader did not probe a follower whose progress it had just doubted, and an
abort that overtook its Prepare left an intent until the next inquiry. With both fixed, one seed of 150 still
takes 105 ms; we did not trace it.
