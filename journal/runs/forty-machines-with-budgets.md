# The whole job on forty machines, with budgets and relays

**Result. The goal is missed, on hosts that took up to a fifth of the nodes' cores.** At half the job's rate, 8% of the updates failed through the three failures and the hosts' own stalls. No answer was wrong.

## The questions

1. Do forty machines carry 250,000 updates a second, with 60 million keys and 300 groups, through a power cut of the hot leader, one of a coordinator, and an empty node's return?
   No update may fail, writes may pause for 0.5 s, readers may be 1 s late, and the empty node must vote within 30 s. [The last such run](forty-machines-again.md) missed all four.
2. What is the most that they commit with `--uniform`, and what gives way?
3. Does a client that sends all its calls to one node need fewer packets, and what does the hop cost?

One machine cannot say. [The rig](../../xtask/fleet/README.md) has twelve nodes and a three-hundredth of the updates, and its few clients share their packets.
The job names forty nodes, so no smaller cluster answers it. A rehearsal of the scripts on four local nodes was verified.

## The runs

Nodes had eight cores, and forty generators four. The build was `d85da51f` with the switch for [one node](../one-node-for-each-client.md), optimised with no link-time optimisation. A power cut dropped unsynced writes to the log only.
**Hosts took a median of 0.8 to 1.6 cores from a node, and 3.9 to 4.8 from the worst.** In the last sitting the median was 0.3 to 0.4. No older build ran beside this one, so these runs cannot say whether it is better or worse.
An idle round trip had a median of 4.9 ms and a p99 of 26. Under run 2 they were 9.4 and 162. Each row is one run, and times are in ms.

| run | offered | seconds | committed | failed | p50 | p99 | consumers' p99 | generators' lateness, p99 | checks not made |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 250,000 | 30 | 164,804 | 31% | 3,725 | failed | 12,607 | 4,895 | 1,179 |
| 2 | 150,000 | 15 | 143,584 | 3.1% | 160 | failed | 1,186 | 16 | none |
| 3 | 125,000, faults | 115 | 114,881 | 8.0% | 167 | failed | 5,317 | 776 | 64 |
| 4 | 125,000 uniform, `--shards 2 --no-pinning` | 14 | 123,620 | none | 119 | 1,026 | 1,068 | 31 | none |
| 5 | 300,000 uniform, the same | 14 | 180,218 | 35% | 788 | failed | 3,647 | 2,927 | none |

No answer was wrong. Uniform runs had four consumer groups. The median of run 2 is 17 round trips, where the goal is eight.

| fault in run 3 | writes paused, ms | caught up in, s |
|---|--:|--:|
| None: a host stalled the hot leader. | 2,418 | |
| The hot leader loses power for 10 s. | 2,928 | 22 |
| A coordinator loses power for 5 s, and hosts stall two other nodes four times. | 6,103 to 8,969 | 17 |
| A node returns empty. | 6,362 | 73 for the table, 80 in all |

A pause is the longest until the next fault, whatever its cause. After the hot leader's cut, no update failed in the first report of 5 s, and 57 in the next.

## What gave way

- **The generators, at 250,000 and more.** Hosts took up to half of their cores, and they ran seconds late. The nodes' links carried 67,000 packets a second, of the 110,000 that a quiet host's can.
- **Stalled nodes, below that.** Those that had lost half their cores answered a batch in 350 to 450 ms, and the others in 140. An update touches up to nine nodes.
- **[The gate](../overload-gate.md) probably turns such a stall into failed updates.** Libraries used to retry a refusal for 5 s, and now do not. In run 2 only the first five seconds lost over 1%. We did not record their errors.
- **Bulk bytes were slow on links with room.** The empty node fetched about 40 MB/s, and some readers were 50 s late.

Twice, all forty nodes were killed at once and started again with their 60 million keys. The cluster was healthy each time, and the next runs were verified.
With two shards a node, an update took 319 µs of the nodes' CPU, and with the default of seven, 404 and 414.

## Why bulk bytes were slow

**Work went to the nodes that had lost their cores, because they sent least.** These figures are from each node's metrics, which were sampled every 2 s.

- **The empty node took most of its snapshots from a neighbour that had lost 4 to 5 of its 8 cores.** That sent about 30 MB/s in all. A healthier replica of three of those groups sent none of them for a minute, and then 100 MB/s.
- **The hot leader's 22 s** were mostly 9 s of starting and replaying its log, and 7.5 s of fetching. It had no limit on bulk in that time.
- **The first two relays of the hot partition lost up to 5.5 cores each,** for about 45 s, and were neighbours on the ring. They pushed almost nothing then, and 20 to 80 MB/s afterwards. The late readers were probably theirs, but no record names them.

A node now takes a neighbour to have no room if that one's round trip is twice the usual one and 8 ms more. That holds for senders of snapshots, followers and relays, and [readers that fall behind move sooner](../relays.md#what-a-second-reading-found).
Round trips were not sampled, so we cannot show that the rule would have caught that sender. The nodes that were demoted had 73 to 87 ms, against 10 to 13.

The rig's `empty-beside-starved` gives one sender a round trip of about 27 ms and 10 MB/s. An empty node fetched its 191 MB in 10.7 s before, and in 8.6 s with the rule.
A node's figure was 0 for 0.7 s after it first heard a new peer, which is when that peer chooses. Using the latest round trip meanwhile gave 7.3 s, but two unit tests showed that it demotes a busy node that has just started, so it was left out. Each is one run on a busy machine, and no update failed.
So the gain is small and uncertain. A sender that has yet to be heard still counts as idle, and a transfer never leaves a sender that is only slow.

## Wrong guesses

- **That [the budget for bulk](../bulk-budget.md) held bytes back for nothing.** Nine nodes ever showed a limit, for seconds at a time, and most while they had lost three cores or more. The slow sender sent 32 MB/s both with a limit and without. The rule was left as it is.
- **That the rig's passing would carry over.** Its nodes are stalled only when a trial says so. It needs a trial in which several stall at random.
- **That seven shard threads caused the stolen time.** With two, the median and the tail of an update were no better. The nodes' own samples of that run were too large to fetch, and were lost.
