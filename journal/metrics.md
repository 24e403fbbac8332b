# Metrics, HTTP and the console

**Decision.** Each thread counts in memory of its own, and a scrape adds the counts up. A node reports on
itself alone. The console is plain files in the binary, and the node that serves it asks the others only
while somebody is looking. The JSON API is a thin layer over the calls that gRPC uses.

## The problem

An operator had only `kore cluster status`, which shows a moment and no rates. Work on speed had to guess
at syncs, refusals and threads from `top`. And [cores.md](cores.md) shows how much of a node's speed comes
from its threads sharing nothing, so counting must not undo that.

## Counting

| option | for | against |
|---|---|---|
| A metrics library, with shared atomic counters | Little code. | Every shard writes the same cache lines for each request. |
| Counters in the pure workers, returned with their status | The simulator would see them. | It misses the flusher and the sockets, and a stuck worker would take its counts with it. |
| **A block of counters for each thread** | A load and a store, with no lock prefix. It can be read while a worker hangs. | The text format is ours to write: 80 lines, which `promtool check metrics` accepts. |

The first two were not built or measured. The third was profiled at `2037885`, with `perf record` on five
nodes for 15 seconds, under 10,000 updates a second. A console was open, and three nodes were scraped every
second. The machine was shared and overloaded, so only the shares mean anything.

| of 135,000 samples in all the nodes | |
|---|--:|
| The functions of `metrics`, on the shards' threads | 0.11% |
| All reading of clocks there, of which metrics add two for each request at most | 0.37% |
| The HTTP threads | 0.24% |

Additions that the compiler inlined are not in the first row, nor is the workers' part in answering a
scrape. No run compared capacity with and without metrics.

A request is timed from its worker's queue to its answer, because every protocol passes those two points.
So the histogram is below what a client sees. Refusals are left out of it: they are quick, and would make
an overloaded node look fast.

## Hot keys

A sketch that sees every key costs a hash and a cache miss for each request. One in a fixed number sees
nothing at a low rate. So each thread adjusts its gap to take about 200 samples a second, and weighs each
by that gap. In the run above the hot merchant had 30% of 10,000 updates a second, and the console said 3,144.

## What a node exports

Exporting the cluster's health from every node would have each ask all others at every scrape. Exporting it
from the control group's leader fails in the one case that matters most, a lost quorum. So each node says how
many of its own replicas have no leader, and the alert is on that.

Group lag needs the end of every stream partition. Asking as `kore group describe` does would be 150,000
reads for 300 groups of 512 partitions. Each coordinator's node reads each end once for all its groups.

## Status codes

A client that takes every 5xx for a failure pays twice, and one that takes every 5xx for unknown merely
retries. So the two final outcomes have 200 and 409, and unknown has 504, which means the same when a proxy
sends it. If a receipt cannot be sent for want of memory, that is a 504 too, and never a refusal.

## The console

There is no framework, so building Kore still needs only Rust. The page is made of text nodes, and its policy
has Trusted Types with no policy allowed, so a later slip into `innerHTML` throws an error.

The login is HTTP's own. A form would look better, but needs routes that are open to anyone, and a session.

Kore has no scan, so the browser reads a key by its name and offers the hot ones. It cannot list a table.

## Wrong guesses

- **That a scrape changes nothing.** The first test counted 25 batches where it had sent 20. Listing groups
  loads each partition's coordinator, which writes one row, once in each term. Those requests now have a
  `kind` of their own. A node that is scraped also keeps its coordinators' timer running, ten times a second.
- **That a key's bytes name it.** Under the benchmark the list of hot keys had one key four times. They were
  four rows with different routing keys, which it now shows.
- **That a pool of its own would bound HTTP's bodies.** It did, but senders that stalled could fill it and
  keep all others out. They now share the budget of the other ports, which evicts the stalest.
