# Packets on a wide cluster

**Decision.** Each connection keeps a gap between its packets, which grows with the node's busy connections and with its round trip. Envelopes that no client
awaits wait for one that is awaited. All nodes lead, and nothing is relayed.

Forty processes on one machine no longer collapse at 20,000 updates a second. **They do not reach 50,000 within 20 ms,** because they run out of CPU.

## Why forty processes collapsed

On 16 cores, `f7323e55` committed 2,700 to 6,300 of 20,000 updates a second, in four runs. No leader changed in the run that counted elections. There were three causes.

| cause | how we knew | fix |
|---|---|---|
| Pacing never began. | Each shard ran for 0.17 of a core and waited for 0.3. Pacing counted only the first, and began at 0.35. | It [counts both](fixed-threads.md). |
| Every node invited fast gets, which double a get's packets. | With `--fast-gets=off`, the same build committed 10,900. | A node that is fully paced, or busy with twenty peers, invites none. |
| The generator had no cores of its own. | Its threads waited for 40% of their time, and it ran 2.3 s late. | It keeps its cores beside any number of nodes. **That is a fix of the benchmark.** |

With a fixed period, holds and no fast gets, 19,600 were committed at a p99 of 380 ms. The generator's cores and a pause of 12 ms between pushes to
consumers then took that to 65. The pause alone took the threads that serve consumers from 92 µs for an update to 54.

## The rivals

These are single runs of 4 s after 3, at 20,000 a second on 16 cores of a shared AMD VM, with 400 clients and data in memory. All were verified. The code is `303cd541` on `keep/fleet-rivals`.
The script that counted packets ran on the same cores, so **differences of a tenth mean nothing.**

| | all TCP packets for an update | of them between nodes | nodes' µs | p50 / p99, ms |
|---|--:|--:|--:|--:|
| a period of 500 µs, and no holds | 18.3 | | 609 | 21 / 53 |
| **holds** | 17.5 | 12.0 | 606 | 21 / 65 |
| holds, and a period of 1 ms | 16.2 | | 599 | 25 / 60 |
| holds, and leaders on every third node | 14.6 | 8.2 | 584 | 17 / 46 |
| commit messages relayed by four hubs | not counted | | 579 | 19 / 56 |

Followers are already fixed by leader: each node's groups start on it and the next two nodes of [the ring](placement.md). One group for each node, in place of three,
sent 12 packets between nodes in place of 15. That was in an earlier pair of runs, which were both short of CPU, and it was no quicker.

**At this rate nothing helps much.** A pair of nodes has a commit message in 15 ms, so no wait that a client can bear finds it company. A shard wakes about 1,600 times a second, and spends 140 µs each time.
Half of that is the kernel's, and the profile of the rest is flat.

Fewer leaders did best here, and was not chosen. On [separate machines](runs/forty-machines-again.md) five of six packets of a node are its clients', and those limit it. A third as many
leaders would each have three times as many. A relay's hubs would be such nodes too, and each would be a new way to fail.

Holds were chosen for the fleet, where a pair has forty messages in that time. There a node sent about 5,000 packets a second to its peers, for 56,000 messages. They were not run there without holds.

## The rule

- The gap is 80 µs for each connection that was used in the last 20 ms, or a 32nd of the round trip if that is more. So it needs no measure of load, and a cluster of under nine nodes has none.
- Neighbours keep a sixth of it, since an update passes between them three times as often.
- An envelope waits only after a recent packet. For sparse traffic that saves as much for each millisecond of delay as [summing the waits](packets.md) does, and a lone message never waits. That is argued.
- A Resolve may wait for eight gaps, or 20 ms at most. **So on a busy, wide cluster a key stays locked that much longer after its commit.** The cost to contended keys was not measured.

[Later runs](runs/forty-machines-with-relief.md) changed the 32nd to a twelfth, and the sixth to a quarter.

## Where it stands

These are single runs, with default pacing.

| cores | offered | committed | p50 / p99, ms | nodes' µs | packets between nodes |
|--:|--:|--:|--:|--:|--:|
| 16 | 20,000 | 19,836 | 19 / 41 | 599 | |
| 16 | 40,000 | 28,191 | 133 / failed | 373 | |
| 32, shared | 50,000 | 20,400, 35,400, 41,200 and 47,700 | 87 to 4,653 / over 1,400 | 265 to 520 | 3.5 to 4.5 for each offered |

Other work took many of the 32 cores in those four runs, so they say little. One run on nearly quiet cores, with a fixed period of 750 µs and before the generator had its cores, committed 49,589
at 33 / 482 ms, with 6.3 packets between nodes. One more at 20,000, beside a full test run on the same 16 cores, fell to 3,300 a second. Its generator was starved too.
