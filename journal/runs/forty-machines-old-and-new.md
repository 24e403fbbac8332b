# Two builds in turn on forty machines

**Result. The hosts were worse: on the same machines, both builds carry 250,000 updates a second on fair hosts, and neither does on bad ones.** The goal of no failed update through three failures is still missed.
The runs also found that [detours](../client-detours.md#what-a-search-may-cost) made an overloaded cluster collapse, which is fixed. No answer was wrong in any run.

## The questions

1. [The last run](forty-machines-with-budgets.md) failed 31% of its updates at 250,000 a second, on hosts that took many cores. `aee78dda` [once failed 0.2%](where-the-time-goes.md). Were the hosts worse, or is the build? If it is the build, why?
2. Does the present build carry that load through a power cut of the hot leader, one of a coordinator, and an empty node's return?

One machine cannot say: loopback has no limit on packets, and the tables alone take 120 GB. Both builds pass with a few nodes.
A smaller cluster has fewer connections, which share more of their packets, so only forty nodes repeat the runs in question.
A rehearsal of the scripts on four local nodes was verified with both builds.

## The method

Nodes had eight cores, and forty generators four. Each of two sittings had its own VMs. All builds were optimised with no link-time optimisation, and each side ran its own generator, unless a row says otherwise.
A run had 10 s of warm-up and 20 s of measurement, so 5 million updates at full rate. It founded a new cluster and preloaded it, unless it is marked *same cluster*. Rows are in the order of the runs, and times are in ms.
*Taken* is the cores that hosts took from the mean node and from the worst. The round trip is the median of bare TCP under the load.

## On fair hosts

*New* is `f1bfa919`, whose libraries did not yet [hold a refused call](../stalls-are-not-overload.md), and had no detours.

| build | committed a second | failed | p50 | p99 | consumers' p99 | round trip | taken | checks not made |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `aee78dda` | 248,254 | 261 | 133 | 883 | 909 | 7.1 | 0.8, 4.5 | none |
| new | 247,810 | 236 | 158 | 1,059 | 2,052 | 9.4 | 1.1, 3.5 | 1,069 |
| `aee78dda` | 247,676 | 91 | 145 | 1,742 | 1,793 | 8.2 | 0.9, 3.6 | none |
| new | 237,593 | 150,822 | 177 | failed | 3,824 | 8.6 | 1.0, 4.0 | 2,305 |
| `aee78dda` | 245,677 | 35,931 | 118 | 2,521 | 1,082 | 6.6 | 0.7, 4.2 | none |
| new | 248,766 | none | 109 | 474 | 1,317 | 6.2 | 0.7, 4.2 | none |
| new nodes and old generators, same cluster | 246,817 | 14 | 104 | 1,665 | 1,760 | 6.3 | 0.6, 2.8 | none |
| new, 130 s with the three failures, same cluster | 247,853 | 237,965 | 115 | 2,269 | 1,560 | 7.0 | 0.6, 2.5 | 581 |

An update took 225 to 234 µs of the old nodes' CPU, and 218 to 242 of the new ones'. Their packets were within 3%. The median is 16 to 21 round trips in both, where the goal is eight.

- **The new build failed updates in bursts,** when a stall closed gates. Its warm-ups lost up to 86,000 in one report. The old build had one burst of 181,000 too.
- **Its readers were later in each pair.** Nodes that had lost cores, and a relay that had not, cut their limits on bulk to 4 to 50 MB/s for seconds, on links that carried 130 and more. See [the budget](../bulk-budget.md#on-hosts-that-stall).

| in the last run | failed | writes paused, ms | readers late, s | caught up in, s |
|---|--:|--:|--:|--:|
| Before any failure. A host stalled a node. | 63,796 | 1,009 | 1.8 | |
| The hot leader loses power for 10 s. | none | 543 | 7.0 | 27 |
| A coordinator loses power for 5 s. Updates began to fail 8 s later, while hosts took half of three other nodes' cores. | 160,461 | 1,688 | 10.8 | 19 |
| A node returns empty. | 13,708 | 2,011 | 9.5 | 55 |

Each row counts until the next failure, whatever the cause. The empty node's time is from its log, and it finished only as the load ended. It fetched 115 to 160 MB/s for 13 s, and then 5 to 70 with no limit on bulk.
Each sender gave it 10 to 55 MB/s. Whether TCP or the window held them was not found.

## On bad hosts

These builds hold refused calls, and have detours and the new floor for bulk. Generators ran 1.8 to 5 s late in all but two runs, and no build carried even 150,000 a second. Each row offered 250,000, unless it says otherwise.

| build | committed a second | failed | taken | generators' new connections a second |
|---|--:|--:|--:|--:|
| `aee78dda` | 114,151 | 51% | 1.7, 5.1 | 660 |
| the first detours | **314** | over 99% | 1.6, 3.7 | 57,800 |
| the same, with the old floor | **421** | over 99% | 1.3, 5.4 | 51,200 |
| `aee78dda`, offered 150,000 | 119,254 | 20% | 1.6, 4.2 | 280 |
| new nodes and old generators | 186,728 | 22% | 1.1, 3.5 | 300 |
| searches are rationed | 140,248 | 40% | 1.3, 4.6 | 1,300 |
| no detours, same cluster | 195,004 | 17% | 1.2, 4.8 | 350 |
| `aee78dda` | 206,257 | 14% | 1.2, 4.3 | 460 |
| no detours | 219,174 | 5% | 1.4, 4.9 | 800 |
| rationed, same cluster | 137,854 | 41% | 1.6, 5.1 | 2,800 |
| no detours, same cluster | 171,929 | 28% | 1.5, 4.8 | 280 |
| rationed, same cluster | 161,951 | 29% | 1.4, 4.7 | 1,700 |
| rationed, 125,000 for 130 s with the three failures, same cluster | 100,963 | 19% | 1.7, 4.7 | 7,600 |
| **rationed, and only after a silence** | 202,325 | 10% | 1.2, 4.3 | 1,800 |
| no detours, same cluster | 180,195 | 22% | 1.2, 4.6 | 430 |
| **rationed and after a silence,** same cluster | 152,243 | 33% | 1.6, 5.0 | 1,600 |
| no detours, same cluster | 170,369 | 26% | 1.5, 4.9 | 370 |

The run with failures says little about them. Nodes also stopped answering for over a second 24 times, and the hot partition had left the node whose power we cut.
One Raft group had no majority of whole replicas when its node came back empty, so the replacement was refused, and writes paused for up to 41 s. Most of these runs could not make some of their checks.

## What is left

- **The present build has not run on fair hosts.** So neither holding calls nor the floor for bulk is shown to help at this size.
- The most that these machines commit with `--uniform` was not sought, since the job itself is not carried without failures.

## Wrong guesses

- **That the build had become slower.** The same old build committed 114,000 and 248,000 a second within an hour.
- **That a search for a detour costs nothing while no link is broken.** No test on one machine had thousands of clients that all suspected most nodes.
