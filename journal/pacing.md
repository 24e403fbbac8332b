# One rule for pacing

**Decision.** A busy thread begins an iteration once in a period, and each iteration sends one packet to each peer. The flusher keeps
the same period. Leaders cut entries and begin a ReadIndex once in a round of several periods. All of it is zero on a quiet node.
Threads stayed elastic, until [fixed threads](fixed-threads.md), which also changed the periods.

**This is simpler, and hardly faster.** It takes 6% off the CPU with 512 groups, and about 2% with 48. No gain in capacity was shown.

## The problem

An update waited in four timers, with two measures of load and a probe of the round trip, and nobody could predict their sum. Three
nodes on 32 cores had 27 shards each for 48 groups, and hashing gave some shards no leader and others three.

## What was changed

| change | why | its gain by itself |
|---|---|---|
| Envelopes no longer [linger](packets.md). The period is at least 80 µs for each packet sent. The flusher keeps the period. | One rule bounds a wide cluster's packets too. In a profile at 30,000 a second, shards spent 9 of 177 µs in futex calls as they dispatched. | Not measured |
| Seeds on one host divide the default shards, and a thread writes to the lane of a shard that it runs. | Fewer inboxes and chunks for a thread, and fewer hops. | Not measured |
| Leaders are dealt evenly to shards. | With four shards, one had six of a node's sixteen. | Not measured |
| Entries and ReadIndex wait for the end of a round. | An update is passed on some eighteen times, but waits for those only three times. | About 3 µs of 168, below |
| The period grows fivefold, and not 2.5 times, while threads wait for cores. | On eight cores, p50 / p99 fell from 67 / 196 to 16 / 38, and CPU from 139 to 118 µs. | That was one run, and the runs below do not confirm it. |

## Measurements

Three alternate runs of 4 s after 3, with 10,000 records, on a 32-core AMD VM. All were verified. Before is `6c9fdaf4`, and after is
`e2869099` on `keep/rounds-sweep-2`, which has the script. The host withheld 8 to 15 s of CPU from each later run, and at most 3 from
each earlier one. Cells are p50 / p99 in ms, and then the nodes' µs for an update.

| | before | after |
|---|---|---|
| 110,000 a second, 48 groups | 20 / 71, 24 / 59, 45 / 527; 167, 169, 172 | 53 / failed, 37 / 73, 17 / 29; 192, 164, 165 |
| the same, with a round of one period | | 18 / 38, 22 / 39, 40 / 99; 168, 170, 167 |
| 70,000, 512 groups | 9.8 / 18, 12 / 32, 15 / 34; 284, 290, 291 | 16 / 33, 12 / 25, 11 / 32; 274, 271, 272 |
| 1,000 | 2.0 / 3.1, 2.3 / 3.8, 2.1 / 3.6 | 2.2 / 3.6, 2.4 / 4.1, 2.2 / 3.4 |
| eight cores, 30,000 | 24 / 78, 24 / 90, 37 / 153; 160, 159, 162 | 35 / 170, 97 / 325, 34 / 209; 145, 170, 161 |
| two cores, 6,000 | 47 / 129, 34 / 129, 48 / 150; 245, 231, 231 | 25 / 70, 32 / 103, 21 / 47; 246, 244, 246 |
| eight cores, offered 60,000: committed | 18,000, 15,000, 19,000 | 19,000, 15,000, 23,000 |

The first run at 110,000 committed only 92,000. Two cores answer sooner. **Eight cores had a worse tail,** though in an earlier sitting
they had a better one (100 / 285 before). We do not know how much of that is the host. **Overload commits only half to three quarters of
30,000,** before and after.

## What stays, and wrong guesses

These are single runs of `ac41b988` on `keep/rounds-sweep-1`, on a host that withheld far more CPU.

- **Fixed threads were expected to suit few groups.** At 1,000 a second and 512 groups, six of them had a p50 of 4.2 ms and cost 3,824 µs, against 2.4 and
  2,033 for elastic ones. Near capacity no difference rose above the noise, with 48 groups or 512.
- **A period of 300 µs on 32 cores** showed no gain: 82,000 of 90,000 were committed, against 89,000.
- **Commands that no client awaits still linger** for the next entry. With 512 groups most rounds have no other command for a group. That is only argued.
- **The fast path, deferred commits, migration and the limiters** were not touched. [Limits](../docs/limits.md#waits-and-queues) lists the main bounds.

Forty processes committed nothing of 20,000 a second, before or after, so **the rule for packets is unmeasured.** On a slow network it holds
envelopes for about 3 ms at forty nodes, where lingering held them for up to 10.

The simulator still delays the messages that no client awaits. Without that, `no_escrow_transfer_runs_out_of_time` failed on one seed of eight,
and with it on none. `deletes_commit_with_one_replica_cut_from_its_leader_and_one_at_its_disk_limit` failed on three and on one. Neither was traced.
