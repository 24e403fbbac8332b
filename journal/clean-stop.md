# Restarting while another node is down

**Decision.** A node that stops cleanly records which neighbours were absent, and its next process need not
wait for those. It may come back at any address. Where an old disk cannot be
ruled out, nodes still wait, for one command or for a setting that is off by default.

**The [flush record](flush-record.md) has replaced this,** since [bug 130](bugs/bug-130-copy-from-before-trust.md). The record and its model
are gone, and a clean stop only syncs a last mark.

## The problem

An independent review of `aa64b0d` found sound majorities that stayed down: two nodes of three after a stop of
all, and a node that was rescheduled, or lost power for 3 s, while another was down. An
[attestor](old-disks.md) must watch the node's port all the time, and a pod's address answers nothing once the
pod is gone. A node could not change its address at all.

## What no rule can do

Stop A, B and C, and start A and B. They cannot tell that from this: A and C were started from the same disks
and took writes, and then A's disk was put back. B saw none of it. Any two pairs of three share one node, so
**of the three pairs, only one may go on from a given stop**, and it must be chosen before the stop. The model
finds the loss as soon as any quorum will do (`AnyQuorum`).

If one node was already down, the choice is plain. If none was, any choice is wrong for two of the three nodes
that could stay away, and in a larger cluster it is wrong for some partition nearly always. So we make none.

## Options

These were weighed by argument, and only the last was built.

1. **Name one live peer at the stop, and give it the last flush,** as the review suggested. The last node to
   stop has no live peer. And a peer that shares no partition with us may be rolled back together with us
   without that being a majority of anything.
2. **Name a peer in every group at every stop.** The name must then override the attestor's backup, so a node
   that is stopped for an upgrade would wait if the named peer crashed meanwhile. Today it does not.
3. **Name peers only in the groups that had an absent replica.** Chosen. No flush need be sent to anybody:
   a disk that ends with the record has all that the process did, and the peers' saved
   [epochs](identity.md) expose any later process.

## What the model needed

A model ran the real record and epochs through three processes, which may overlap and may
start from any copy. With three replicas it has 1,212,922 states, and loses no write. It loses one as soon as:

- any quorum will do, or the peers' epochs are ignored;
- an attestation releases the node from the required peers;
- the record is written only once, since a copy from just before it can then still be attested;
- the workers go on after the record.

Its attestor watches no port, so it also shows that a move to another address does not fool attestation.
Five replicas, of which a second forgets, did not finish in ten minutes. With one process at a time and no
attestor they have 413,536 states, and lose nothing.
It leaves out moves of replicas and `trust-disk`. A quarter of the simulator's seeds with three replicas or
more now end with ten seconds of clean stops, old copies and clones, judged like the rest.

## Addresses

The node that has moved may be needed for the control group's majority, so the map cannot come first. A node
states its address when it dials. The peer checks that no other process of that disk answers at the old one,
dials it back at the new one, and keeps that route until the map has it (`server/src/cluster/addresses.rs`).
Nodes that have all moved find each other through their seeds.

A cluster of one node has no peer to check it. So it asks its seeds and its old address itself, and does not start
if another process of its disk answers.

Two things that we had not expected:

- A new replica of the control group replays its log from the first map, which was rebuilt from the members'
  present addresses. A `Join` or a `Replace` could then have another result than it first had. The map now keeps
  the first addresses. We found this by reading.
- After two nodes swapped addresses, a client never recovered: each node refused the connection that was meant
  for the other. A client now asks its seeds again once all its nodes have failed, as Kafka's does with
  `rebootstrap`.

## What it costs, and what it cannot see

- A stop takes two more syncs if a neighbour is absent, and nothing otherwise.
- A group that had an absent replica at the stop waits for the others, even if the absent one is back and an
  attestor saw the stop.
- A process that an operator trusted need not have met the required peers. If its disk is later rolled back to
  the stop before it, those peers cannot tell.
- With `trust-disk --always on`, Kore is as exposed to old disks and clones as plain Raft is. It still waits if
  the log is damaged, or if a peer that answers knows of a later process.
