# Power cuts within capacity, and overload that lasts

**Well within capacity, a power cut delayed no bystander's event by more than 0.23 s, and every node caught up under load, in one pass. Four minutes of overload on a steady CPU raised no term.**
So we did not reproduce the stalls of [forty machines](forty-machines-again.md#still-weak) without saturation. They are left for work on speed.

All runs used a release build of `ccc60db2`, with data in memory, on 32 cores that other work kept at a load of 70 to 240.

## Power cuts

Each node had a network namespace and one shard. Each in turn had all its packets dropped, was killed, and started again 10 s later. So the hot leader, both hot followers and every coordinator failed once.
`--hot-partition-rate 100` made other nodes coordinate the hot batches. Unsynced writes were not dropped. The last three rows are `kore bench orders --local 10`, with its own faults. Every run was verified, and no update failed.

| nodes | updates a second | fault | slowest bystander's event, ms | writes paused, ms | caught up in, s |
|--:|--:|---|--:|--:|--:|
| 8 | 1,000 | none: the slowest update took 66 ms | | | |
| 8 | 1,000 | eight power cuts | 29 to 192 | 289 to 1,015 | 2.3 to 3.8 |
| 5 | 2,000, of which 70% are hot and have 30 readers | five power cuts | 65 to 217 | 428 to 946 | 2.5 to 4.3 |
| 10 | 2,000 | none: the slowest update took 17 ms | | | |
| 10 | 2,000 | the hot leader is frozen | 19 | 419 | |
| 10 | 2,000 | it returns empty, and another is killed | 226 | 220 | 1.0 |

- The transfers were of 14 to 53 MB. They say nothing of 3 GB over a full network.
- The longest pauses came at a node's return, and not at its failure, where p99 was at most 0.4 s. We did not find out why.
- **The first runs were void.** Their controls failed thousands of updates with no fault, because the kernel shared the CPU among logins, and `nice` counts only within one. The runs above had a scheduling group of their own, at nice -10.

## Overload

[Two earlier runs](../overload.md#what-is-left) of 28 s committed less, and their terms rose. These had three nodes of one shard, and lasted 240 s.

| CPU | offered | committed a second | terms rose by |
|---|--:|---|--:|
| One core for all three, which they got throughout | 25,000 | 8,217. Samples of each minute gave 8,100, 8,800, 8,600 and 7,700. | 0 |
| What other work left: about 0.15 of a core each for 130 s, and then 0.6 | 50,000 | 175 to 4,900, and then 5,800 to 42,000 | 71 |

The first was verified. The second had no wrong answer, but 21,631 checks could not be made. In it, iterations took up to 2.9 s, a node was demoted for want of CPU, and the planner moved 30 leaders.
So here terms rose when nodes were starved unevenly, and not because overload lasted. That the earlier runs had the same cause is not shown.

## A test that took twenty minutes

`one_user_cannot_take_all_tails` could run for ever, by its own fault. It takes 2 s on a core of its own, and had not ended after ten minutes on an eighth of one. The node answered throughout.
The test opened tails until one was refused, and never read their keep-alives. Its connections closed after about half a minute, which we put down to the HTTP/2 library's limit on unread small frames.
So a slow run freed tails as fast as it took them. It now reads them, and fails once it has opened as many as the node serves. On an eighth of a core it then passed in 41 s.
