# When a shard naps

**A shard with a core of its own naps only near its capacity: not at all below 10,000 requests a second, and for up to 450 µs from 20,000. A node that is short of cores or packets is paced as before.
On a slow network, a node with room also spends CPU to save round trips. No shard polls.**

## The problem

With 1 ms on each round trip and each sync ("zones"), 50,000 updates a second had a median of 16 ms, of which the network and the disk explain 7 or 8. The [old rule](fixed-threads.md) took CPU and requests
in flight for load. Neither is. Shards that never nap are 95% busy at a quarter of their capacity, and a slow network triples the requests in flight. So the nodes napped with most of their capacity unused.
Near capacity the opposite held: a [longer period](fewer-shards.md) saved 16 µs an update.

## The first sweep

These are single verified runs of 7 s after 5, with a plain build, on 32 cores of a Zen 3 VM. That host was slow: the old rule took 119 µs at 130,000 a second, where another host had given 93 to 96.
So compare only within a table. The switches and scripts are in the history, from "lab: switches for the pacing, polling and the generator".

| offered | period, µs | | p50 / p99, ms | nodes; generator, µs | stolen, s |
|---|--:|---|--:|--:|--:|
| 50,000, zones | 250 | the old rule | 18.9 / 39.6 | 250; 63 | 24 |
| | 0 | | 14.0 / 23.6 | 360; 65 | 21 |
| | 0 | gets in one round trip | 11.9 / 18.7 | 382; 81 | 2 |
| | 0 | that, and shards poll for 500 µs before they sleep | 12.5 / 18.8 | 398; 82 | 18 |
| | 0 | such gets, and the generator polls every 150 µs, not 375 | 11.7 / 22.0 | 378; 89 | 4 |
| | 100 | such gets | 12.1 / 17.7 | 331; 76 | 0 |
| | 0 | such gets, and four shards, not six | 12.1 / 16.6 | 278; 76 | 0 |
| 100,000, zones | 0 | | 14.6 / 20.6 | 175; 57 | 0 |
| | 200 | | 15.9 / 19.5 | 150; 55 | 0 |
| | 0 | gets in one round trip | 17.2 / 48.7 | 171; 81 | 2 |
| 130,000, in memory | 250 | the old rule, with rounds of 450 | 9.4 / 18.4 | 119; 54 | 8 |
| | 350 | rounds of 450 | 10.4 / 16.6 | 111; 54 | 5 |
| | 450 | no rounds | 10.7 / 14.4 | 102; 51 | 0 |
| | 300 | rounds of 600, and the flusher never naps | 9.2 / 12.6 | 113; 51 | 0 |

## The rule

| option | verdict |
|---|---|
| **The period follows the requests a second for each shard.** | Chosen. Neither the period nor the network changes that rate, so the rule has no feedback. It counts every protocol. It is blind to a request's size and a core's speed, but a saturated shard's iterations fill by themselves. |
| It follows the share of time spent on clients' sockets. | Argued, not built. It suits any core, but sees nothing of Kafka, HTTP or gRPC, whose sockets have other threads. |
| It is what the latency target leaves over. | Argued, not built. A stall of the disk would end the naps, and so raise the number of flushes. |
| Half of the round trip is taken off it. | Not needed: at 100,000 across zones, a period of 200 µs had the better p99. |
| Shards poll. | No gain was seen. Without naps they hardly sleep anyway. |

A node is *crowded* if its threads wait for cores, if it uses most of the CPU that its machine or container allows, or if it [holds packets](holds.md) for many peers. It then keeps the old period and the old rounds, because the runs behind
those still stand, and no wide cluster was measured here. The second condition is new: shards that never nap could run a container into its limit, which stops it for the rest of a 100 ms period.

## Round trips

While heartbeats take over 1 ms, the node is not crowded, and a shard has under 8,500 requests a second, the node does two more things.

- It goes on inviting [gets in one round trip](one-round-trip-reads.md). They cost a client a quarter more CPU, and at 100,000 a second they did harm.
  Go, Python, Java and TypeScript now take that invitation too. Python and TypeScript decline it with over 16 calls in flight to the leader, as their one thread is then the scarcer thing. That figure is a guess.
- It tells no client of a [hot home](hot-home.md), while that shard's iterations are short.

A heartbeat's round trip includes the threads at both ends. Under load it was 450 to 700 µs on loopback, and about 1,750 with 1 ms added.

The flusher of a slow disk was woken by every shard's iteration, though it could begin only four flushes in a sync's time. It is now woken only when it lacks chunks. Its CPU for an update fell from 19 µs to 9,
and its wait for a core from 17 to 5, between two hosts. The gain in latency was not measured by itself.

## The result across zones

These are verified runs of 7 s after 5 on another Zen 3 VM, on its disk, with plain builds in turn. So no key had begun to expire. Old is `aee78dda` with the mend of `--network-delay`. New has all of the above, and also
the cheaper commit path. The host stole at most a second from each. Cells are p50 / p99 in ms, and then the nodes' µs for an update.

| offered | | | | |
|--:|---|---|---|---|
| 50,000 | old | 15.7 / 23.3; 298 | 15.7 / 20.1; 291 | 15.4 / 19.5; 283 |
| | **new** | 10.9 / 14.4; 360 | 10.9 / 14.9; 361 | 10.9 / 15.3; 362 |
| | new, with remote coordinators as before | 11.2 / 15.0; 368 | 11.0 / 16.9; 364 | |
| | new, with eight flushes at once, not four | 10.9 / 15.8; 380 | | |
| | new, with seven threads in the generator, not five | 10.7 / 15.8; 361 | | |
| 60,000 | new | 11.6 / **21.2**; 307 | | |
| 100,000 | new | 15.3 / 19.8; 137 | | |

**The price is CPU at a middling load:** a quarter more than the old build at 50,000. Keeping a hot home's batches at home gains only 0.1 to 0.3 ms of the median.
At 60,000 the generator started a hundredth of its updates 1.9 ms late or more. Its five threads had 12,000 updates a second each, and gets in one round trip.

That host then began to steal, up to 570 s from a run. So the figures in memory [came later](#old-against-new). In the first sweep, no period let the slow host commit 200,000. Its shards took 77 µs for an update and
the generator 55, and both were saturated. The shards' profile was flat: `memmove` had about 5%, and no function of the kernel's had over 4%.

At 1,000 a second the old build had medians of 3.5, 6.4 and 3.8 ms, and the new one 3.0, 5.8 and 4.8, while the host stole 8 to 31 s from each run. The period is zero there in both.
Three idle nodes took 7 to 17% more CPU than the old build's. The new rule had added sums of seven histograms to each sample of the load. With one pass over the counters in their place, three idle nodes took 383, 399 and 398 ms in 5 s,
beside 387, 414 and 396 for the build before the rule, on a busy machine.

The run at 200,000 that lost 570 s ended unverified, and the script did not keep whether a check had failed or could not be made. [Stalls can cause the second](#the-unverified-run).

## Small machines

Eight cores, shared by three nodes and the generator, at 40,000 a second on a disk, under the old rule:

| shards | groups | huge pages | p50 / p99, ms | nodes, µs |
|--:|--:|---|--:|--:|
| **1** | **18** | **yes** | 7.0 / 16.6 | 94 |
| 1 | 18 | no | 9.4 / 33.7 | 94 |
| 1 | 9 | yes | 7.8 / 20.7 | 94 |
| 1 | 48 | yes | 26 / 112 | 94 |
| 2 | 18 | yes | 36 / 154 | 117 |

So each node on a shared host now leaves a core free of shards. One shard needs few groups, but 18 cannot carry forty nodes, and the number is for good. So only a cluster that is founded on one host gets 18. Three small
machines still get 48, as they may be the start of something large. The status says when a cluster has more nodes than groups.

With those defaults and a period of 450 µs, one run of 20 s after the full warm-up had a p50 / p99 of **12.7 / 39.6 ms,** and the shards were 91% busy. The host stole from two further runs, which fell behind.
The runs that had passed had periods under 250 µs, but were also too short for keys to expire. So the full period is now 200 µs times the root of the number of shards, which fits those runs and the best at five shards.
**It [did not pass](#old-against-new) on a quiet machine either.** On six cores of a busy one, runs with 200 and 450 µs differed less than two with the same.

Huge pages needed three shards. They now need that or 6 GiB. With no such condition, nodes of two shards and 4 GiB grew by about 170 MiB at their first load.

## A second reading

### Old against new

These are plain builds of `aee78dda` and `edb6e01a`, in turn, on 32 cores of a Zen 3 VM, with default settings. Each run measured 10 s after 33, but 6 after 2 at 1,000 a second, with 10,000 rows preloaded.
**Every run was verified,** with no check left unmade. Cells are p50 / p99 in ms, and then the nodes' and the generator's µs for an update. The host stole at most a second, unless a cell says more.
The scripts are in the history, from "lab: time the old and the new build, and keep each verdict".

| offered | | | | |
|---|---|---|---|---|
| 130,000, in memory | old | 11.5 / 235; 140, 58; 0.2% failed; 217 s stolen | 9.8 / 16.2; 134, 54 | 9.0 / 13.1; 127, 51 |
| | new | 9.4 / 12.7; 94, 44 | 9.7 / 13.4; 97, 46 | 9.2 / 12.5; 93, 43 |
| 185,000, in memory | new | 32 / ∞; 94, 55; 2% failed; 7 s stolen | | |
| 200,000, in memory | new | 50 / ∞; 96, 64; 15% failed; 7 s stolen | | |
| 40,000, eight cores, on the disk | new | 7.5 / 28; 92, 50 | 34 / ∞; 95, 64; 6% failed | 16 / ∞; 89, 58; 1.5% failed |
| 1,000, on the disk | old | 2.1 / 3.6; 2,033, 256 | 2.1 / 3.5; 2,082, 260 | 2.1 / 3.4; 2,055, 260 |
| | new | 2.0 / 3.6; 1,894, 251 | 2.0 / 3.4; 1,899, 265 | 2.0 / 3.3; 1,940, 262 |

**The goals of 85 and 40 µs at 130,000, of 200,000 in memory, and of 40,000 on eight cores are all missed.** The most committed in memory was 180,000 a second. On eight cores the nodes and the generator
took 5.6 to 6.0 cores. No lower rate was tried there, and nor was the old build. Latency at 1,000 a second is no worse.

### Gets in one round trip

The four libraries' rules match `read_quorum.rs` clause by clause. Each asks anew for every get, on its first copy alone, and takes the voters from the leader. No fault was found.
One choice differs from Rust's, and concerns only speed: after a failure they refresh from any replica, not from the one with the later term.

All four then read counters from real nodes, with three replicas on four nodes and five on six, through 141 freezes, and kills and drains. In 109 of those the frozen nodes thawed cut off from their peers, with gets waiting.
None of 500,000 gets was stale or failed. **That is weak evidence about a deposed leader:** a control that skipped the quorum got stale rows in only one of the eight runs. The scripted cases of the conformance suite are the stronger test.

### The unverified run

What ended that run cannot be known now. These runs were stalled on purpose, on a busy machine. **None had a violation.**

| offered | harm | verdict | unchecked |
|--:|---|---|--:|
| 60,000; 200,000 | confined to six cores; to two | verified | 0 |
| 200,000 | four cores, shared with eight busy loops | verified | 0 |
| 2,000 | every process stopped for 12 s | verified | 0 |
| | the generator stopped for 12 s | incomplete | 75,323 |
| | the generator; the nodes; all stopped for 35 s | incomplete | 24,467; 610; 708 |
| 60,000 | six cores, and processes stopped at random for up to 3 s | incomplete | 218 |

So overload alone stays verified, and stalls make a run incomplete. A consumer that is silent for 10 s is replaced, a key expires after 30 s and can no longer be read back, and a check is given up after 30 or 45 s.
