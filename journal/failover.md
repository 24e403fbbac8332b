# Failing over under load

## A silent leader

A killed leader's connections close, and its followers stand in turn at once. A frozen one, or one
that is cut off, was replaced after a random timeout of 0.6 to 1 s. A node leads 171 groups, so the
longest pause was always the top of that range: 953 and 961 ms at `46e5adf`.

Chance is there to keep followers from standing together, and taking turns does that too. So after
0.6 s of silence they now do as they would for a death (`55ea5c3`). The pause is about 660 ms, and no
leader is doubted any sooner than before. A shorter silence was not tried: it would buy the rest with
elections in a cluster that is only busy. There were none in short runs up to capacity, and 53 and 3 in
two longer ones at twice that ([overload.md](overload.md)).

## Measured

Single runs of 5 to 8 s without preload, on one 32-core VM. Capacity was about 110,000 a second.
Attempts are counted to the end of the run, so over less than ten seconds.

| fault | build | rate | write pause | bystanders | attempts | p99 back in | failed |
|---|---|--:|--:|--:|--:|--:|--:|
| kill | `55ea5c3` | 75,000 | 126 ms | 109 ms | 1.004 | 0.3 s | 0 |
| | the change in `6ee95a3` | 80,000 | 118 ms | 137 ms | 1.003 | 0.3 s | 0 |
| freeze | `55ea5c3` | 75,000 | 658 ms | 226 ms | 1.04 | 1.4 s | 0 |
| | the change in `6ee95a3` | 80,000 | 659 ms | 196 ms | 1.02 | 1.3 s | 0 |
| cut off | `55ea5c3` | 75,000 | 660 ms | 372 ms | 1.19 | not in 4 s | 26 |
| | the change in `6ee95a3` | 80,000 | 660 ms | 283 ms | 1.10 | not in 7 s | 6 |
| rolling restart | `55ea5c3` | 55,000 | 86 ms | | 1.01 | 6.2 s | 0 |

Shorter runs at `6ee95a3` itself, which shares out the cores differently, were worse: bystanders took
346 ms after a kill and 677 after a freeze. A node is cut off on a bridge between namespaces, which
costs more than loopback. After that fault, 0 to 3% of each second's updates stayed late.

**Bystanders miss their 100 ms.** They do not wait for the failed node. The likely cause is that its
whole backlog arrives at once when the new leaders are found, and fills every shard's turns. Turns of
32 jobs rather than 128 did not cure it (143 and 713 ms). Clients could spread a backlog over as long
as it has waited, which was not tried.

## Other traffic

`kore bench transfers`, 2 s each, and two variants of the main job, at the change in `61228ba`. All
were verified, and nothing was refused.

| traffic | a second | median | 99th percentile |
|---|--:|--:|--:|
| 256 clients add to 16 accounts | 3,630 | 5.4 ms | 560 ms |
| the same by compare-and-set, which loses 10,700 races a second | 886 | 4.4 ms | 16 ms |
| 95% gets of 20,000 accounts, beside 13,500 transfers | 258,000 | 0.8 ms | 1.5 ms |
| two values of 100 kB, 32 clients | 1,460 | 19 ms | 43 ms |
| batches of 500 keys, 8 clients | 1,220 | 6.1 ms | 13 ms |
| orders, with a new hot merchant each second | 70,000 | 7.1 ms | 15 ms |
| orders, four times 50,000 for a tenth of each second | 65,000 | 14 ms | 241 ms |

The first row is lopsided: most transfers are quick and a few wait a hundred times as long, though
every client got through. It was not looked into.
