# The whole job on forty machines, with relief for strained nodes

**Result. The hot leader's power cut failed 1% and 1.4% of the updates of two runs, where [the best earlier run](forty-machines-again.md) failed 0.001%.** Nearly all were the hot merchant's, refused as busy.
The other two faults failed none. Five of six write pauses were under a second, and both rejoins took one pass. No run had a wrong answer.

## The questions

1. [The last run](forty-machines-again.md) failed 471 updates, each while one node was past its limit of packets. Does the job lose none through its three faults, now that the planner
   relieves such a node? Do the hot partition's readers recover within 5 s, now that its leader stands in for a follower?
2. How much of the median is Kore's own holds and wake-ups, and how much is the network?
3. What does a node of forty commit beside a node of ten, and how few machines carry the job?
4. Do 1,000 processes idle under 3% of a core each, and fail no update when racks are cut off or lose power?

One machine cannot say. Forty processes on 32 cores are full at a fifth of the rate, the tables take 120 GB, and loopback has no limit on packets, which is the limit
that these nodes meet. The job names forty nodes. Their load needs as many machines again, since it sends and receives as many packets. The thousand need twenty machines.

## Every run

Each sitting had new VMs, as they came: forty of eight cores, and forty of four for the load. Builds were optimised, without link-time optimisation. A power cut dropped unsynced writes to the log only.
All runs had 2,500 clients. Times are in ms, and the round trip is the median of bare TCP under the same load. **Sittings differ by their hosts too, so no change was measured by itself, except the holds.**

| sitting | run | nodes | offered | seconds | committed | failed | p50 | p99 | round trip | |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|---|
| the first rules of relief | 1 | 40 | 2,500 | 3 | 2,485 | none | 10 | 17 | 2 | |
| | 2 | 40 | 250,000 | 85 | | up to 50,000 a second | 114 to 389 | | 9 to 19 | Holds were varied. A mistake in the benchmark lost the report, so it is not verified. |
| | 3 | 40 | 250,000 | 60 | 249,364 | none | 109 | 307 | 5 to 9 | Holds were varied. Writes once paused for 1.6 s. |
| the final rules, longer holds | 4 | 40 | 250,000 | 130 | 248,048 | 240,329 | 101 | 1,957 | | No fault was injected. Two connections stalled, and 27,548 checks were not made. |
| segments of 16 KiB | 5 | 40 | 250,000, faults | 130 | 247,309 | 322,649 | 125 | 4,653 | 6 to 12 | |
| | 6 | 40 | 400,000 uniform | 15 | 261,416 | 1,839,909 | 1,410 | failed | 11 | It began with run 5's uneven leaders. |
| | 7 | 10 | 130,000 uniform | 12 | 72,797 | 634,756 | 887 | failed | 10 | |
| | 8 | 10 | 160,000 uniform | 12 | 57,926 | 1,159,477 | failed | failed | 12 | |
| segments of 32,000 bytes | 9 | 40 | 250,000, faults | 130 | 246,286 | 454,305 | 115 | failed | 5 to 7 | |
| | 10 | 40 | 300,000 uniform | 12 | 295,806 | 11,403 | 138 | 1,418 | 10 | It was a new cluster's first load. |
| | 11 | 40 | 350,000 uniform | 12 | 344,844 | none | 141 | 522 | 15 | |
| | 12 | 10 | 85,000 uniform | 12 | 84,163 | none | 102 | 368 | 6 | |
| | 13 | 10 | 100,000 uniform | 12 | 94,634 | none | 165 | 1,743 | 10 | |
| | 14 | 10 | 115,000 uniform | 12 | 86,049 | 237,988 | 354 | failed | 7 | |
| | 15 | 32 | 250,000 | 25 | 248,559 | none | 134 | 424 | 8 to 9 | |

Runs 2, 4, 5 and 9 also failed updates in their warm-up, as the load went from nothing to all at once. The settings that runs 2 and 3 varied are `ed05fe34` on `keep/fleet-lab`.
The larger segments are `15fef02f` on `keep/fleet-segments`, and are not merged.

| fault, in runs 5 and 9 | writes paused | consumers within 1 s of the writers after, s | caught up in, s |
|---|--:|--:|--:|
| The hot leader loses power for 10 s. | 685, 772 | 30, 41 | 29, 27 |
| A coordinator loses power for 5 s. | 659, 1,046 | 12, 9 | 14, 17 |
| A node returns empty, and fetches 3.3 GB. | 941, 789 | 0, 0 | 41, 53 |

The second fault came before the first node had caught up, so its consumers were still behind from the first. From outside, the median of all eighty VMs used 70% and 67% of its cores.

## What was found

1. **Peers still had up to a third of a node's packets.** The gap followed the round trip to the nearest neighbour, which shows little of the queues elsewhere. In run 3 we changed it every ten seconds, twice over.
   A gap of 12 ms, and 4 between neighbours, took a node from 62,000 packets a second to 57,000. The median stayed between 97 and 120 ms. So a twelfth of the round trip now spaces the packets, and not a 32nd.
   Shorter holds, in run 2, raised the round trip from 10 ms to 16, and set off the demotions that spoiled that run. A period of 700 µs saved no CPU.
2. **A connection can stop in one direction for minutes.** In run 4, two pairs of nodes failed the batches that they shared. `ss` showed their connections limited by the receiver's window for 200 and 65 s.
   Other, idle ones had windows of 50,176 bytes and segments of 56,320. By our reading of Linux, a full segment then waits for the probe timer, which each packet from the peer restarts. Both stalls did end with the traffic.
   Peers' segments are now at most 16 KiB. We could not reproduce it on loopback, and its symptom did not come back.
3. **The hot leader has little to spare.** Its thread is 60% busy. In run 4 its host took three or four cores for six seconds, and about 190,000 batches were refused.

## Why the hot leader's power cut still fails updates

Until the old leader has caught up, each hot commit needs the one other follower, and the two nodes also send 280 MB a second to readers. They committed about three quarters of the hot batches for 20 s.
In run 5 that follower's host took two of its cores. In run 9 the follower led nothing before the cut, as a slow node does, and the new leader also handled 60,000 packets a second.
Its connection to the follower had all 42 segments of its congestion window in flight, at a round trip of 22 ms, with more waiting.

**Two of our own changes may have made this worse, and we did not separate them from the hosts.** The leader now serves up to four readers, which before waited so that writers did not. And smaller segments
make a congestion window of so many segments smaller. The next run should have the leader keep no reader, and then limit the segments of only the lanes that carry no appends.

## Scaling

With the job's 2,500 clients on both, a node of forty committed 8,600 uniform updates a second, and a node of ten 9,500. That is 0.91. **The 0.60 of the earlier runs gave ten nodes only 625 clients,** whose calls
shared more packets, and against those it is now 0.58. So the difference is in the comparison, and is no gain. Past their limit, ten nodes committed 0.61 to 0.91 of it.

A million a second would take about 116 such nodes, if the rate for each held. Clients' packets are the limit: about 14,000 a second for each group that a node leads, at 250,000 updates.

## Forty processes on one machine

This is still missed. On 16 cores at 25,000 a second, five single runs of 4 s had a p99 of 86 to 192 ms, at 437 to 459 µs for an update. They varied the period from none to 1 ms, and the flusher's up to 1.5 ms.
The last saved 5 µs, so it was not kept. Shards waited for a core three times as long as they ran. One run on 32 cores shared ten of them with other work, committed about 43,000 of 50,000 a second, and gave no verdict.

## A thousand processes

A hundred local processes idled at 2.84% of a core each before, and 1.85% after, in one run each. An idle node now does its chores together, and its system worker ticks every 50 ms.
They failed no update when the control leader's rack was killed, and writes paused for 261 ms.
**The thousand were not run again,** so the fourth question is open.
