# One slow node

**Each node compares itself with its neighbours, and one that is much slower gives up its leaders.** A
leader also stopped waiting for its own sync, and a returning follower's backlog is paced. On ten VMs
the 99th percentile is now back to its usual value two to three seconds after a node turns slow.

## The problem

An independent review measured `aa64b0d` on ten VMs. With one node on a slow disk, p99 rose from 70 ms
to 370-980 and stayed there. With 60 ms added to one node's packets it rose to 350, and with 5% loss to
130-230. A batch touches three partitions, so one node in ten is in the way of over a quarter of them.

## Who decides

Only the last was built.

| option | why not, or why |
|---|---|
| The planner judges, from its survey. | A survey takes a second, and an amendment follows. The control leader may be the slow node, and a node with a slow disk is slow to save the new map. |
| Leaders compare their two followers' acknowledgements. | It has the most samples, and sees a node that leads nothing. But the hot partition's node acknowledges late because it is busy, and the figure does not say why a node is slow. |
| **Each node measures itself, and heartbeats carry the figures.** | It costs no packet, needs no quorum and no sync, and names the cause. A demoted replica has a lower `Fitness`, so the leadership transfer that a full disk uses does the rest. |

### The limits

| what a node measures | it is slow above three times its neighbours' median, and above |
|---|---|
| a sync of its log | 20 ms |
| the round trip to its nearest neighbour | 25 ms |
| how long its shards take to answer | 30 ms |
| the share of its TCP segments that are retransmissions | 0.4% |
| the share that arrive out of order, as when incoming packets are lost, while a neighbour has retransmissions | 1% |

The three times rise by four of the neighbours' round trips, up to 40 ms. A node that does half as much work again as its neighbours gets twice these limits, and is spared the third. A fifth more work doubles the second, and [the node sheds cold groups](spreading-leaders.md) for five seconds first. The two shares do not count
while its round trip is 3 ms longer than theirs. Of two slow nodes that share a partition, both are demoted if each is at four times a limit other than that for its shards. Otherwise only the slower is.

[operating.md](../docs/operating.md#a-slow-node) has the other rules. The reasons for some of them:

- **The nearest link counts.** A slow node spoils one link of each neighbour, and all of its own.
- **Loss comes from the kernel's counters.** At 5%, four links lose two heartbeats a second, and the
  failure detector's ping soon has each one retransmitted. That would drown in the VMs' noise. This is
  argued, not measured.
- **One node in a neighbourhood.** Otherwise the nodes that take over its leaders could be overloaded,
  and be demoted in turn. For that reason, waiting for the CPU never displaces a demoted neighbour.
- **The map follows.** The planner makes the new leaders the preferred ones. It then counts loads where
  they are, a hot partition does not move twice, and a node gets back at most 16 leaders a second.

## A leader does not wait for its own sync

Raft already counted an entry as committed once both followers had it, and followers applied it. Only
the leader's own applying waited. So the commit rule is unchanged, and so is all that probation and
attestation rest on: a leader that loses such an entry in a crash had never counted itself for it.

What needed care was the leader's own files. Its later log records follow the entry in the same log.
The event store was already allowed to be ahead. A checkpoint is not, so **a leader waits for its own
disk while it makes one**, and also while its voters change. The control group always waits. Three
mutants in `xtask/mutants/recovery.toml` cover this, and 1,627 of 2,000 seeds applied early.

It hid a sync of up to 200 ms. Beyond that, admission control held new batches back, [until later](slow-disks.md).

A follower that is demoted is not asked to confirm reads while another will do, and sends its consumers
back to the leader.

## A node's return

We guessed that a returning node hurt by taking its leaders back too early. It did, but the logs showed
more: its *healthy* neighbours had turns of 250 to 530 ms. They had kept its backlog in memory, and Raft
sent it all at once. In the simulator a backlog of 40 MB became 154 MB of messages within 20 ms.

Entries that were applied over 200 to 400 ms ago now go out under a token bucket for each shard. It earns
twice what the shard proposes, so that a follower gains at any load, and besides that a quarter of
`--catch-up-rate` for the node. It does not apply when commits are waiting for that follower. And a node
that is being sent old entries in any group is given no leaders.

## Measured

Ten four-core VMs at 30,000 updates a second with the hot merchant, one run of each build. Their network
is slow, and hosts stole up to 43% of a node's CPU. The figures are p99 in ms for each second from the
fault. All runs were verified. The second build also has other work on threads and packets.

| | demotion alone (`b5a40e7`, before its rebase) | all of this (`11f345d`) |
|---|---|---|
| usual | 120-160 | 90-140 |
| 60 ms added to a node's packets | | 426, 475, 426, 102, 115 |
| 5% of a node's packets lost | | 119, 164, 127, 123, 119 |
| a node's disk capped at 30 IOPS | 918, 1,376, 426, 164, 139 | 1,049, 1,245, 188, 164, 139 |
| a node is killed | 328, 139 | 180, 123 |
| it returns, 12 to 15 s later | 557, 1,507, 1,016, 262, 2,753, 1,966, 1,245, 1,311, 786, 623, 172 | 360, 180, 147 |
| updates that failed | 7 | 0 |

Each slow node was demoted within about two seconds, for the right reason. The aim was for latency to be
back by then, which the slow link misses by a second. The slow node was not chosen to be the hot leader.

Stolen CPU was tried only on three local nodes, on a machine with twice as much work as cores
(`--fault stolen-cpu`, 3,000 a second). In one run p99 went from 20 ms to 1,507, 1,507, 688 and then 16.
In two others its leaders moved too, but updates failed and p99 stayed at seconds. In the one of those
that we looked into, the generator itself ran 3.8 s late. We have not shown that the machine was the
cause, so this needs a quiet one.

## What went wrong

- The first run demoted a node that had no fault, at 20.4 ms against 6.3. The floor for links went from
  20 ms to 25, and two more runs demoted none.
- A loss of 5% showed as only 1.1% of segments. We did not find out why. The floor went from 0.8% to
  0.4% after these runs.
- A full disk counted as slow, and so kept its leaders away for ten seconds after it had room.

## What is left

- A node's return still costs one second at three times the usual p99.
- A hot leader that is short of CPU is excused, unless that also shows in its round trips.
- Of two mildly slow neighbours, only one is demoted. Bugs [3401](bugs/bug-3401-incoming-loss.md) and [3402](bugs/bug-3402-two-slow-neighbours.md) changed these rules.
- `kore bench` has no slow link, since that needs `netem` or a delay that can change while a node runs.
