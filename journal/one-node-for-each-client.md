# One node for each client

**Clients go on calling each partition's leader. Sending all calls through one node saved the clients a third of their packets, but cost the nodes a third more CPU and nearly doubled the median.**

## The problem

On [forty machines](runs/forty-machines-again.md), five of six packets of a node were its clients'. A client calls each node five times a second, so its calls share neither packets nor acknowledgements.
If it sent everything to one node, which passed calls on over busy connections, a call should need two packets in place of 3.2.

## What was built

The Rust library sent gets and batches without `direct` to one node, chosen at random. That node forwarded them as it does HTTP's. A switch made it hold them for 10 ms, so that they share packets.
The code is in the history, as "history: keep the trial of one node for each client".

Forty nodes committed 125,000 uniform updates a second, in single runs of 14 s, in this order. All were verified. [The hosts were busy](runs/forty-machines-with-budgets.md).

| calls go to | a generator's packets a second | a node's | nodes' CPU for an update, µs | p50 / p99, ms | failed |
|---|--:|--:|--:|--:|--:|
| leaders | 23,400 | 44,000 | 414 | 114 / failed | 49,981 |
| one node | 15,800 | 60,000 | 549 | 216 / 912 | 2,493 |
| leaders | 24,200 | not fetched | 404 | 114 / 1,422 | 7,626 |
| one node, which holds them | 15,700 | not fetched | 537 | 196 / 919 | none |

## Why leaders stay the default

- The client's side went as guessed: a call took 2.5 packets in place of 3.8.
- **We wrongly guessed that the connections between nodes were busy enough.** A node forwards 160 calls a second to each peer, so with no hold each has its own packet, both ways. A hold of 10 ms joins fewer than three.
- Fewer updates failed through one node, in both pairs. A refusal may have been retried there, or the hosts may have stalled less. Two runs cannot tell.

A better trial would put forwarded calls on the connections that carry the commit protocol, which have [holds](holds.md) and packets to share. That needs the forwarder on the shards, and was not built.
