# Forty nodes, and a benchmark to match

**Result.** Many generators verify one run by exchanging sums of hashes. Packets for each update grow with
the cluster, and little else does.

## One run from many machines

2,500 clients of 40 nodes hold 100,000 connections, so no one process can be the load. But the
verifier matched each acknowledgement with its event in one table, and on a fleet the two arrive on
different machines. The options were weighed by arithmetic, and only the last was built.

| | at 250,000 updates a second |
|---|---|
| each generator verifies its own updates, with groups of its own | every generator must read the whole stream, so 40 reads of each event where the job has ten |
| write histories, and check them afterwards | 2.75 million lines a second to collect |
| send each acknowledgement to the generators that read its partition | ten copies of each, about 50 MB/s between generators |
| **add up hashes of offset and event, by blocks of 4,096 offsets** | a few kB a second, exchanged once |

The sums prove the same thing, but a mismatch names a block and not an offset, and shows only at the
end. So a generator that is alone keeps the table. All four planted faults are caught both ways.

Generators take no orders. All run the same steps, and wherever one generator would consult its own
counts they consult the sum. So the search for capacity needed no protocol: in a trial with three,
each made the same ten trials.

A clock's offset, measured once, would not do: at 50 parts in a million, a 90 s run ends 4.5 ms out.
It is measured every second instead, as bounds. Among eight processes on one machine
the reported uncertainty was 0.1 to 0.4 ms, and 0.8 ms in the worst overload. Their steady clocks began at different times,
but cannot drift, so drift has been tried only in a unit test.

A fault from outside is noticed after its bystanders have been delivered. Keeping every slow delivery
until then would take millions of entries. But the slowest delivery answers for all nodes except its own
three leaders, so four numbers do (`bench/src/measure/bystanders.rs`).

## Forty processes on one machine

A 32-core VM, one shard for each node, data in memory, 512 partitions, 300 groups, eight generators, at
38fd86a. Each figure is from one run of 9 to 31 s. The machine was shared, and could not always be
kept quiet: **trust the counts, and not the latencies.** No run had a wrong answer. One, at a load
average over 100, was incomplete.

### What does not grow

| | 10 nodes | 20 | 40 |
|---|--:|--:|--:|
| from start until all are ready, s | 0.15 to 0.21 | 0.21 to 0.26 | 0.22 to 0.51 |
| an idle node's CPU, median | 3% | 3% | 2 to 3% |
| an idle node's memory, MB | 23 | 22 | 22 |
| an idle node's packets a second | 260 | 280 | 280 |
| to connect 2,500 clients and 300 groups, s | 1.1 | 1.5 | 2.0 |

Placement was even, at 36 to 39 replicas a node. With the hot merchant, the planner had left the hot
leader that one partition by the time it was killed, 15 s into the load, in each of three runs. In the
one that we looked into, the others led 11 to 17.

### Connections

| at 40 nodes | 200 clients | 2,500 clients |
|---|--:|--:|
| a node's open files, median and most | 471, 831 | 2,770, 3,137 |
| a node's memory, MB | 41 | 39 |
| all generators' memory, MB | 316 | 1,342 |

A client costs a node nothing that shows, the kernel's buffers aside, and costs itself 11 kB for each
node. Each further shard should add 78 connections to a node. A node keeps an eighth of its files from
clients, so **a limit of 4,096 would be too low from about seven shards up**. Give nodes 8,192.

### What grows: packets

20,000 uniform updates a second from 200 clients, with nodes kept to 20 cores:

| for each update | 10 nodes | 40 nodes |
|---|--:|--:|
| packets with data between nodes | 6.9 | 17.7 |
| bytes in each | 461 | 200 |
| packets with data to and from clients and consumers | 10.0 | 12.7 |
| nodes' CPU, µs | 433 | 805 |

The bytes are nearly the same, in 2.6 times the packets. We counted no messages, but at 200 bytes a
packet can hold little more than one. With 2,500 clients and no pinning the CPU was 518, 642 and 675 µs
at 10, 20 and 40 nodes; and at 40 with half the rate, and the hot merchant, it was 1,480 and 1,940.
So most of it is the cost of waking, which traffic spreads: twice the updates took no more cores.

A pair of Tollgate's nodes has 160 of the updates each second, and a pair of our ten had 222.
So 433 µs is the nearer guess, which would be 2.7 cores a node, and more for the hot leader. That is
extrapolated. A shard's naps are set by its own inputs and last 200 µs at most, in which a pair
gathers less than one message. Longer naps on a larger fleet are the first thing to try.
Nothing was changed for this.

Threads for consumers took a fifth of the nodes' CPU, and the hot leader 1.5 to 1.8 times that of the
median node, at a rate that says little about 75,000 batches a second.

### What broke: news of a failover

The hot leader was killed at 10,000 updates a second. Of the thousand updates in each tenth of a
second from then, these took over 20 ms:

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | write pause | bystanders |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| before | 296 | 280 | 218 | 186 | 159 | 133 | 122 | 98 | 371 ms | 196 ms |
| 862118f | 174 | 284 | 285 | 0 | 0 | 0 | 0 | 0 | 459 ms | 413 ms |

Before, the tail went on for over three seconds, nearly always at about 160 ms. A client whose
connection breaks holds back its questions for that long, since the news will come with some other
answer. Among three nodes it does. Among 40 only two others know, and the wait began only when the
client first missed the dead node, however long after. It now runs from the break.

The second run had other work beside it, and stalls before and after the fault, so its pauses show
neither gain nor loss. A third, on a machine that was swamped from its first second, paused for 3.7 s
and was verified. Attempts per commit were 1.002 and 1.003 over the ten seconds after the kill, and
1.2 when swamped: there was no storm. In the first run the node came back empty, and had caught up in
1.9 s, with 28 MB.

**Bystanders missed their 100 ms in every run**, and we have not shown why. One guess is clients that
still took the dead node for the leader of what it had given up seconds before. Ours made four updates a
second each, where Tollgate's make 100, so they learn slowly.
