# Being fair to the peers

**Decision.** PostgreSQL, etcd and Kafka were each tuned, and one search and one rule judge them all.

## The problem

A comparison is worth little if the others are badly set up, and the author of one system is the
person least likely to notice. Earlier closed-loop trials, with no read, had given 35,500 updates a
second for PostgreSQL, 19,900 for etcd, and 2,910 for Kafka without fsync and at most 272 with it.
Our harness had to come near those, or explain why not.

## One search, two generators

The peers' best clients are in Go, and so is the harness. Kore is driven by its own benchmark, whose
verifier is stricter and whose job is heavier. What matters is shared: the harness asks either
generator for one trial at a time, and gets figures of the same names back. So one search and one
rule serve all five, and none can be given a kinder one.

Kore's own search was not used for its row, since it takes ten minutes and the peers would have
needed the same. A sitting's trials are short for everybody.

## What was tried

Each figure is one trial of 2 or 3 s on an otherwise idle 32-core VM, as p50 and p99 in ms. That is
enough to find a blunder, and not to rank close choices. None of the variants was committed.

**PostgreSQL 15.18**

| | 20,000/s | 28,000/s | 34,000 or 36,000/s |
|---|--:|--:|--:|
| as first written, 128 connections | 2.1, 35 | 2.5, 37 | 102, 133 |
| 48 connections | 1.8, 36 | swamped | swamped |
| **log files made beforehand, rising keys** | 1.9, 4.2 | 2.4, 6.4 | 264, 301 |
| the same, 256 connections | | 2.7, 9.5 | 263, 279 |

As first written it failed at 20,000, on a tail that did not grow with load. We put that down to a
new cluster zeroing a file for every 16 MB of log, where an old one reuses them. The harness now ages
all three servers first. The keys changed in the same step, so the cause is argued and not isolated.

With a hot balance it passed at 3,000 (1.5, 15) and not at 4,000. The row is locked until a standby
has synced.

**etcd 3.7.4**

| | 10,000/s | 14,000/s |
|---|--:|--:|
| as first written: 8 clients of the leader | 8.1, 71 | 48, 104 |
| clients spread over all members | 11, 42 | 25, 67 |
| rising keys, clients of the leader | 6.8, 27 | 13, 73 |
| and the tree written every 10 ms, not 100 | 7.2, 16 | 12, 33 |
| and 32 clients, spread over all members | | 25, 62 |
| **or 2 clients of the leader** | | 10, 27 |

This is well short of 19,900. That figure had no linearizable read before each `Txn`, one watcher
rather than four, and a closed loop, which hides stalls. With a hot balance the first version had 3.0,
24 at 1,000 a second.

**Kafka 4.4.0**

| without fsync | 2,000/s | 3,000/s | 4,000/s |
|---|--:|--:|--:|
| 6 partitions a topic, G1 | 6.1, 12 | 8.0, 54 | swamped |
| **3 partitions, ZGC** | 6.4, 16 | 7.1, 14 | swamped |

| with fsync | 30/s | 125/s | 250/s | 500/s |
|---|--:|--:|--:|--:|
| **3 partitions** (G1, 16 IO threads) | | | 56, 119 | swamped |
| 12 partitions, 6 fetchers | 22, 63 | 30, 53 | 250, 948 | swamped |

Both agree with the earlier trials. We did not find out why a disk that syncs in 0.15 ms costs a
transaction 17 ms more.

**With the leader killed**, once each, writes paused for 0.38 s on PostgreSQL at 20,000 a second, 0.65 s
on etcd at 8,000, and 6.3 s on Kafka without fsync at 2,000. Kafka's two remaining brokers then kept
pace, but gained nothing on their backlog within the trial. On a busy machine its pause was 2.7 to
5.1 s in five trials, and a dead writer held its consumers for 10.3 and 10.5 s.

## Smaller choices

- **Logical decoding, not polling,** feeds PostgreSQL's relay. A poller by sequence number must wait
  for every open transaction or miss rows, which would have handed PostgreSQL a stall that it need
  not have. Argued, not measured.
- **A stall must not end a search.** On a busy machine one stall in the first trial gave a capacity
  of zero. The climb now stops only when the same rate is far too slow twice, and a rate that fails
  by its tail alone gets a second chance. Every system gets the same.
- **A Kafka producer is replaced after any error.** One whose transaction had timed out was left in a
  fatal state, and would have shrunk the pool for the rest of the sitting.
