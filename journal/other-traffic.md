# Traffic other than the main job

**Decision.** Under contention, the oldest batch in backoff retries whenever another is answered. Nothing
else needed a change.

All figures are single runs of 1.2 to 3 s on one 32-core VM with three nodes, and all were verified.
Times are in ms.

## Racing for a few keys

256 clients that add to 16 accounts had a median of 3 ms and a 99th percentile of 560 to 710. That is
about one of the coordinator's timeouts, and we took it for one. It was not. At 3,700 transfers a
second the mean wait of 256 clients must be 70 ms, and it was only shared out badly. A batch that has
lost three times rests for up to 40 ms, holding no place in any queue, and newcomers pass it. One
client made two transfers in a second and a half.

| who tries again early | a second | median | 99th | 1,000 clients on 2 accounts: a second | 99th |
|---|--:|--:|--:|--:|--:|
| nobody (`fe591f2`) | 3,690 | 3 | 709 | 5,730; 6,410 | 698; 609 |
| a home's oldest loser never rests | 3,310; 3,620 | 73; 66 | 191; 176 | 3,810 | 703 |
| nor do its oldest three | 2,680 | 92 | 203 | 3,550 | 773 |
| nor its oldest sixteen | 2,550 | 85 | 218 | | |
| **the oldest that rests, whenever a batch is answered** (`5b119a3`) | 3,830 | 58 | 198 | 3,460; 4,290 | 792; 641 |

The last was kept, as it needs no setting and never spins against a lock that an outage holds. The
three between were not committed. **It has a price:** on two accounts a quarter to a half of the
throughput goes and the tail is no better. We think that unfairness had let transfers in one
direction share an entry. One later run on 16 accounts made only 155 a second. It began as other heavy
work on the same disk was paused, and eight more made 2,900 to 6,800, but its cause is not known.

## The rest

At `a473ec7`. [benchmark.md](../crates/tools/bench/README.md#other-traffic) has the commands.

| traffic | a second | median | 99th |
|---|--:|--:|--:|
| 256 clients compare-and-set 16 accounts, losing 5,200 races a second | 1,030 | 3.6 | 12 |
| 95% gets of 20,000 accounts, beside 11,800 transfers | 221,000 | 0.9 | 1.9 |
| two values of 100 kB, 32 clients | 2,240 | 11 | 24 |
| batches of 500 keys, 8 clients | 1,270 | 5.9 | 12 |
| 8 clients with 256 transfers in flight each | 251,000 | 7.6 | 18 |
| orders from 8 clients | 150,000 | 9.2 | 19 |
| orders, with a new hot merchant each second | 80,000 | 7.3 | 27 |
| orders, four times 50,000 for a tenth of each second | 65,000 | 6.5 | 78 |

The first row times only the winners. The last offers twice the capacity while it lasts.

## A hot balance

It costs nothing that we can measure, as an add at home takes no lock. All four runs were past
capacity, which was not searched for.

| offered | server CPU for an update, µs | with the balance | 99th | with the balance |
|--:|--:|--:|--:|--:|
| 110,000 | 122.6 | 122.9 | 152 | 47 |
| 125,000 | 120.4 | 122.3 | 105 | 54 |

## A quiet cluster

At 1,000 updates a second an update passes through about two dozen wake-ups, and we expected those to
be most of its time. They are about a tenth. Nothing was changed.

| | median | 99th | server CPU for an update, µs |
|---|--:|--:|--:|
| as it is, two runs | 1.7; 1.9 | 2.3; 4.6 | 2,400; 2,550 |
| one shard a node, so no hop between shards | 1.8 | 2.8 | 1,430 |
| shards poll for 1 ms before they sleep | 1.5 | 2.4 | 13,200 |
| and so does the flusher | 1.5 | 2.2 | 14,600 |
| data in memory, so no wait for the disk | 1.2 | 1.6 | 2,300 |

Polling buys 0.2 ms with five times the CPU, and was not committed. A median of 1 ms would take one
flush in place of two, which [parallel commit](parallel-commit.md) gives at too high a price.
