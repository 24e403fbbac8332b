# The whole job on forty machines, with shared Raft groups

**Result.** In the last run, forty VMs committed 249,847 of 250,000 updates a second through the three failures, and the run was verified. **471 of 43.7 million updates
failed,** writes paused for 1.1 to 1.6 s, and p99 was 1 s. So the goal is still missed. The runs before it found seven faults, which are fixed.

## The question

Does Tollgate's job (250,000 updates a second, 2,500 clients, 300 consumer groups and 60 million keys) run on forty machines with no failed update,
through a power cut of the hot leader, a power cut of a coordinator, and an empty node's rejoin? If not, what gives way first?

One machine cannot say. Forty processes on 32 cores are full at a fifth of that rate, the tables alone take 120 GB, and loopback has
no limit on packets. The job names forty nodes, so no smaller cluster answers it. A rehearsal of the scripts on four local nodes was verified.

## Every run

Each of five sittings had new VMs, as they came, and forty more for the load. Nodes had default settings, and an optimised build without link-time optimisation. A power cut dropped unsynced
writes to the log only. Hosts took a median of 0.3 to 0.4 of a core from a VM in the last two sittings, and up to 4.5 from the worst in any. **So the sittings differ by their hosts as well as by their builds, and no fix was measured by itself.**
No run had a wrong answer. Times are in ms, and the round trip is the median of bare TCP under the same load. The last four sittings each began with five verified seconds at 2,500 a second, whose p50 was 14 to 19.

| sitting | run | offered | seconds | committed | failed | p50 | p99 | consumers' p99 | round trip | |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| four cores | 1 | 125,000 | 25 | 124,238 | 5,264 | 94 | 1,137 | 10,519 | 3.7 | A hot follower was still behind from the preload. |
| | 2 | 250,000 | 25 | 135,001 | 45% | 727 | failed | 6,398 | 7.9 | |
| | 3 | 250,000 uniform | 20 | 73,607 | 70% | failed | failed | 2,859 | 6.1 | |
| eight cores, fixes 1 and 2 | 4 | 250,000 | 20 | 246,521 | 20,223 | 166 | 666 | 20,562 | 7.1 | |
| | 5 | 250,000, faults | 120 | 249,392 | 47,301 | 138 | 513 | 10,142 | 7 to 10 | We cut a hot follower's power in place of the leader's. One check was not made. |
| fixes 3 to 5 | 6 | 250,000, faults | 170 | 207,419 | 16% | 538 | failed | 16,597 | 17 to 89 | 96,273 checks were not made. Generators ran 5 s late. |
| | 7 | 187,500, first fault | 55 | 154,746 | 17% | 324 | failed | 19,530 | | One check was not made. Generators ran 4.6 s late. |
| fixes 6 and 7 (`51ebf0e4`) | 8 | 250,000, faults | 160 | 247,058 | 1% | 144 | failed | 8,692 | 8 to 16 | Most failed before the first fault. |
| | 9 | 200,000, faults | 130 | 199,614 | 16,816 | 100 | 1,401 | 1,158 | 7 to 11 | They failed while one generator's host took 1.8 of its 3 cores. |
| | 10 | 300,000 uniform | 20 | 297,076 | none | 136 | 563 | 561 | 25 | Four consumer groups. |
| the same, with later work on overload | 11 | 250,000, faults | 175 | 249,847 | 471 | 116 | 1,028 | 3,482 | 7 to 10 | Generators had four cores, and not three. |
| | 12 | 360,000 uniform | 20 | 356,927 | 2,785 | 148 | 543 | 523 | 16 | Four consumer groups. |
| | 13 | 120,000 uniform | 15 | 119,094 | none | 129 | 297 | 308 | 7.2 | Ten nodes, 625 clients and a small table. |
| | 14 | 150,000 uniform | 15 | 148,106 | none | 167 | 562 | 569 | | Ten nodes, 625 clients and a small table. |

| fault | writes paused, in runs 8, 9 and 11 | caught up in, s |
|---|--:|--:|
| The hot leader loses power for 10 s. | 3,934, 2,521, 1,173 | 23, 28, 24 |
| A coordinator loses power for 5 s. | 3,437, 2,626, 1,079 | 12, 12, 11 |
| A node returns empty. | 1,485, 7,653, 1,625 | over 50, over 54, 81 |

A pause is the longest that any generator saw until the next fault, so it includes stalls of hosts. Run 11 had one of 1.3 s before any fault.

## What was found

1. **Retries of refused batches kept the network full.** Five of six packets of a node are its clients'. When those queued, votes came late, and leaders shrank their [windows](../overload.md) to two batches.
   One node refused 344,000 calls and committed 12,000 in 16 s, with its CPU half idle. The window now allows for the round trip.
2. **Demotions chased each other.** A node that took over leaders had a longer round trip and some retransmissions, and was demoted in turn. Runs 2 and 3 had four elections a second. A node with a fifth more work now
   gets twice the limit, retransmissions do not count beside a queue, and (from run 8) the floors rise with the usual round trip.
3. **A hot home's answers queued behind its entries.** In runs 4 and 5 nearly all failures were the hot merchant's, at one follower that had fallen behind. Its node also coordinated such batches, over the same connection. A wide cluster now
   keeps a connection for each kind. We inferred this from who refused, and when.
4. **A client retried at the coordinator that had refused it.** It now tries the batch's other participant.
5. **A reader stayed at a follower that could not feed it.** It is now dealt to a follower afresh when it loses ground.
6. **Each conflict sorted all of a group's intents.** In run 6, iterations of up to 2 s kept some groups from committing for 31 s after a neighbour's power cut. We found this by reading. In a test, 200 conflicts sent 40,000 Inquires.
7. **Every stuck batch resent its Prepare** two or three times a second until its deadline. A stalled participant thus got over ten times its usual traffic. Resends are now clocked by its votes.

Freezing two of twelve local nodes did not reproduce 6 or 7: that cluster had recovered 3 s after they resumed.

## Still weak

- **A saturated node can keep its leaders for too long.** In run 8 one fell behind for 25 s before it was demoted. Fix 2 makes that likelier. Taking one group from it would be better than taking all or none.
- **A rejoin is slow.** A transfer has one chunk of 256 KiB in flight. In run 11 the last groups finished only as the load ended, so one pass was not shown. Run 6 fetched 3.3 GB in one pass of 52 s. Larger chunks would be quicker, but the senders have few packets to spare.
- **While a hot follower is down, the other must send 280 MB a second,** which is all that it can. Readers then fall 7 to 13 s behind.
- **A dead node's leaders go to its four neighbours.** One led 28 partitions for some seconds, where the mean is 13.
- **The median is 13 round trips,** where the goal is seven. Holds add up to 12 ms to each commit message, and each step waits for the slowest of several.

## What stands between this and a million

A node of forty committed 8,900 uniform updates a second, and a node of ten 14,800. That is 0.6, where the goal is 0.7, and neither is a proven limit. Kore used 1.4 of a node's eight cores.
The limit is the tunnel's 90,000 to 120,000 packets a second. A call takes about 3.2 packets, since a client that calls a node five times a second shares neither packets nor acknowledgements.
A client that sent all its calls to one node, to be passed on over connections that are already busy, would need about two. That was not built.

## Wrong guesses

- **That packets between nodes were the limit.** With holds they are an eighth of all.
- **That the hot partition caused the collapse of run 2.** Run 3 had none, and was worse.
- **That the preferred leader led the hot partition.** It had been demoted during the preload.
