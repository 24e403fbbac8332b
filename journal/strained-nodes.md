# Nodes that are past their limits

**Decision. The planner relieves a node that is far over its share, or whose delay is far over the cluster's, at its next poll. One group at a time goes by a chain of transfers to a node
with room. A hot partition's leader serves some of its readers while a follower is out.**

## The problem

On [forty machines](runs/forty-machines-again.md), 471 updates failed in 14 of 175 seconds. We compared those seconds with each machine's counters. A usual node handled 62,000 packets a second with three groups, and 76,000 with four.

| when | what stood out |
|---|---|
| before any fault | One node's host took 3.5 of its 8 cores. It kept four groups for over 20 s, with up to 1,350 retransmissions a second. |
| after the hot leader's power cut | The one follower that was left sent 280 MB a second, and the new leader 45. |
| after a coordinator's power cut | One neighbour handled 104,000 packets a second. The planner first moved a leader about 6 s after the cut. |
| during the rejoin, with no failure | One neighbour stayed near 99,000 for 40 s. The planner counted the groups for the node that was still fetching them. |

The hot partition's ten readers were also split about eight to two for most of the run. So one follower was always near its limit, and a reader that fell behind there gained nothing.

## The options

| option | |
|---|---|
| Demote the slow node sooner. | That gives all its groups to two or three neighbours, and had [caused cascades](runs/forty-machines-again.md#what-was-found). |
| Have each client send all its calls to one node, which passes them on. | By arithmetic a node would have 48,000 packets whatever it led. It adds two round trips and four holds to an update, makes every client depend on one node, and needs each library. Not built. |
| Found a cluster so that a node's three groups have different followers. | A failure would add at most two groups to a neighbour, and not three. But it changes how an old log is applied. Not built. |
| **Relief by the planner** | It reacts in a second or two, which a call's five seconds can bear. |

## The rules

- A node reports its *delay*: its round trip to its nearest peer, a shard's queue and a sync. It is strained above twice the median and 10 ms more.
- A node that leads few groups is also relieved once it has one and a half more than the usual.
- A group counts where it is led, if its preferred leader is absent or has not taken it for 4 s.
- A leader hands over at its next check, and not after one to three seconds. Its wait for the log to drain allows for its round trip.
- A leader deals readers only to followers that are in sync. While one is not, it keeps every third reader of a hot partition, up to four.
- A reader that is seconds behind leaves a follower at which it gains nothing. A follower that sends over 500,000 events a second gives a reader back every second or two.
- A partition that fills its pages is pushed every 20 ms. The pause had been up to 80, and a client first waits 60 for a follower, which we take to be the cause of the uneven split.

The two followers then sent 140 and 136 MB a second. [The runs](runs/forty-machines-with-relief.md) have the rest. **They failed far more updates after the hot leader's power cut than the run above, and the readers that the leader keeps may be a cause.** No rule was measured by itself, since each sitting had other hosts.

## Wrong guesses

- **That the delay shows a node that is short of packets.** One with six groups reported 29 ms, while the probes' p99 across all nodes was 2 s. Its queues were on its links to clients, and not to its nearest peer. So a share that is
  far too large now counts by itself.
- **That a relieved node should get nothing for a minute.** Two such nodes were then demoted, recovered, and led nothing for 50 s beside that one with six. A node now stays under the load that strained it.
- **That retransmissions mean loss unless the node's own round trip is long.** Six of eight demotions in one run were for retransmissions of 0.5 to 3%. The limit now rises where all round trips are long.
