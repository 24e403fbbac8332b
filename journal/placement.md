# Where replicas go, and who moves them

**Decision.** Replicas go on consecutive nodes of a ring, so that few pairs of failures cost a partition its
quorum. A dead node stays a member.

## The problem

With 512 partitions of three replicas on 40 nodes, nearly any two nodes share a partition, so nearly
any second failure stops one. And whatever layout avoids that has to survive joins and deaths without
copying everything.

## Layouts

`cargo run -p kore-control --example copysets` counts the 780 pairs of nodes.

| layout | two dead nodes cost some partition its majority |
|---|---|
| at random (mean of 100 layouts) | 86.1% |
| runs of a ring, in 1, 3, 4 or 10 racks | 10.3% |
| disjoint triples (arithmetic, not built) | 5% |

A fatal pair on the ring stops more at once: 13 or 26 partitions, where at random it is about two.
We did not take triples because a node would have only two peers to rebuild from, or to pass its
leaders to, and because the cluster would grow only in threes.

The ring is stored in the map. Deriving it from the members, rack by rack, would be tidier, but one
death would then shift every later node of that rack, and with it about half of all partitions. That
is argued, not measured.

Keeping the sets few costs extra copying, since a partition sometimes moves whole from one set to
another. From `cargo test -p kore-control --test planner -- --nocapture`, on 40 nodes:

| event | racks | replicas copied | the node's own |
|---|---|---|---|
| a join | 1 | 56 | 35 |
| a join | 4 | 59 | 32 |
| a death | 1 | 64 | 39 |
| a death | 4 | 63 | 39 |
| a death | 3 | 127 | 39 |

## A dead node stays a member

The obvious way to replace a node is to retire it and name another. But it may hold the only other
copy of the newest writes, and a replica with an old disk learns that by asking everyone who is not
retired. So a dead node only becomes *leaving*, and is still asked. Once it holds nothing there is no
reason to retire it either, and a node that returns needs no operator.

That had a price: its replacement, on probation like any newcomer, would wait for it for ever.
[old-disks.md](old-disks.md) has the rule that lets a newcomer go by the leader instead.

## When the old copy may go

We first meant to take the leader's word for the new roster. On paper that fails twice. A follower
that still has the joint roster would need a majority of nodes that have deleted their logs. And a
follower with an older map could be elected and move the group back onto them. So every replica must
report the final roster, the current count of moves, and a whole copy.

## Leaders

At first every partition counted for 20 requests a second, so that idle ones were shared out too. A
test with five partitions and a few hundred requests a second then had its leaders moved, for no gain,
and a batch came back "unknown". Now a node's share of idle partitions counts for 5,000.

With one partition at 75,000 requests a second, 511 at 340, and 30% noise, one amendment leaves the hot
leader with nothing else to lead, and none follows in ten minutes. That is the planner alone, on
made-up loads. What it gains on real nodes has not been measured.

Three things changed once a hot home's batches had remote coordinators (`e54033f`). Its leader then does
little more than its followers, who also serve its readers. So each replica counts for half of its
partition's requests, on top of what the leader counts. The half is an estimate. A gap of 80% of the mean
is acted on after two surveys, without the usual four seconds. And that now also happens while a node is
down: before, a hot partition's new leader kept all its other leaders until the dead node was replaced.
On made-up loads, the hot leader of 40 nodes is down to six partitions or fewer within six seconds.

## On real processes

One run of each, on a machine whose 32 cores were oversubscribed, so the loads are light.

- Three nodes with 512 partitions grew to six in 23 s, and the first three were removed in 17 s,
  under `kore bench orders --rate 300`. All 28,596 updates verified and none failed; p99 was 56 ms.
  An earlier run failed in its final check: that client had been idle while every node that it knew
  was removed. Clients now ask for news every half minute.
- `kore bench orders --local 3 --partitions 64 --rate 500 --fault rolling-restart`: 25,032 updates
  verified and none failed; the slowest took 142 ms. At 512 partitions and 3,000 a second, the busy
  machine was failing updates before the first stop, so that run says nothing.

## Few, large groups

A node now leads about three groups, so one more is a third more load. Three rules changed. The figures are from the planner alone, on made-up loads.

| | before | after | the rule |
|---|---|---|---|
| most groups led, beside a hot one among 40 nodes | 5 | 4 | If no single transfer helps, leaders move in a *chain*, in which each node takes one and passes one on. |
| fewest held and led, after 3 nodes grow to 40 one by one | 1 and 0 | 2 and 1 | Chains again, and nodes with under eight replicas may differ by only one. That copies a tenth more. |
| groups of 800 MB that leave one node at once, when 37 join together | nearly all | 3 at most | Balancing waits while a group's nodes have 2 GiB to send. Repair does not wait. |

On [forty machines](runs/forty-machines-again.md) the planner moved some leader nearly every second for a minute, so a chain must now close a gap of a fifth of the mean, and not a tenth. That was not measured by itself.

Three processes with a million records grew to forty in 7 s, on one machine, under 5,000 updates a second. Each then held 32 to 43 partitions and led 10 to 22. None failed, the run was verified, and the slowest took 842 ms.
