# Many batches on a few keys

**Decision: a bounded add can ask for escrow, and a crowded partition keeps doomed attempts out of its log.**

All runs are of `kore bench transfers --local 3` for 5 s, on eight-core VMs that also ran the load. All were verified. Those VMs
differ by up to a factor of two, so compare figures only within a row.

## The problem

A thousand clients that move money between two accounts made about 2,000 transfers a second, because an add with a floor locks
its key exclusively. Each node wrote 22 MB/s for that, which is 11 kB for a transfer that needs about 1.5.
The rest was attempts that lost a lock conflict: each logs a Prepare and a Resolve on every participant.

## Escrow

An escrow add shares the lock. Its bounds are stored as locks too, so that later adds can see them without decoding its intent.
[Rule 8](../docs/commit.md#the-thirteen-rules) has the protocol (`de2286e`). The hard case is an add whose bound depends on how
the pending adds end.

| what to do then | |
|---|---|
| Abort it, and count no pending credit | This is O'Neil's rule, and needs no retry. But a client could deposit, be answered, and then be refused the withdrawal. Not built. |
| Always lock exclusively | It needs no new rule, but near the floor every add would take turns again. Not built. |
| Retry, and lock exclusively after eight conflicts | `de2286e`. One exclusive add makes others conflict, and then they lock exclusively too. |
| **Retry, and lock exclusively after half a second** | It stays strictly serializable. It now does so in [only one attempt of eight](bugs/bug-151-escrow-convoy.md). |

| 1,000 clients, two accounts, transfers a second | a faster VM | a slower VM |
|---|--:|--:|
| balances that never reach the floor | 43,000 to 59,000 | 30,000 to 35,000 |
| balances of 200 transfers, with up to 540 aborts a second | 39,000 to 45,000 | 14,000 to 27,000 |
| balances of 40 transfers | 22,000 to 25,000 | 7,600 to 11,000 |
| the same, locking exclusively after eight conflicts | | 2,100 to 5,600 |

The ranges span the variants below that were run on each VM. In the third row they leave out the one that collapsed.

## Doomed attempts

A leader can see in its applied state that an attempt would die. A participant can then vote Conflict without logging
anything, since that vote promises nothing. Home can back off before it sends any Prepare. We tried these behind a switch, and committed only the last row.

| | two accounts, 1,000 clients | four accounts, 8 clients |
|---|--:|--:|
| neither | 4,389 | 1,787 |
| both, whenever any batch is backing off | 24,397 | 561 |
| both, always | 26,947 | 451 |
| and retry the oldest batch after every Resolve | 412 | 720 |
| **both, but only when crowded**, against neither, three times each | 14,852 to 16,530, against 1,683 to 2,285 | 810 to 998, against 743 to 933 |

Under light contention the log is what paces retries. Without it a batch used up its quick retries at once, and then slept until the next tick.
Preparing the contended participant first, and alone, gained nothing that we could measure.

**It has a price.** With 256 clients on 16 accounts it made 1,473 to 2,053 a second against 1,645 to 2,512, and p99 rose by half.
Escrow near its floor made 18,255 to 27,178 against 23,932 to 27,396.

## Compare-and-set is not cured

With 16, 80 and 1,000 clients racing over twelve keys, the medians of three runs were 640, 398 and 369 commits a second. Before they were 585, 380 and 273. So five
times the clients keep 0.6 of the peak, where we wanted 0.9. Disk writes now stay at 2 to 3 MB/s, where they reached 16.

A batch whose version is already stale still takes its other locks for a round trip, and so delays one that could commit. It could be aborted
without any lock, since versions only rise. But its answer names the version that it found, and that must be linearizable. That is the next thing to try.

## Compare-and-sets take turns

**This was built, and is not merged** (`68edaf99`, on `keep/width-races`). At home, one batch at a time runs for a key that several compare and set. The others wait for up to 100 ms with no lock,
and the newest goes next. One whose version is stale at home is cut down to that condition, and aborts through home's log alone.

These are commits a second over 16 accounts, in alternate verified runs of 1.5 or 2 s, on 16 cores of a busy VM with data in memory.

| clients | `5e9d2a8b` | with turns |
|--:|---|---|
| 8 | 2,364; 3,345; 3,092; 2,004 | 3,206; 2,674; 2,896; 2,110 |
| 16 | 1,974; 2,728; 2,133; 2,400; 2,169 | 1,352; 3,095; 3,019; 2,780; 1,524 |
| 40 | 2,209; 1,701; 2,171; 1,334 | 2,530; 2,090; 2,236; 1,774 |
| 80 | 470; 1,502; 1,185; 688 | 1,647; 1,637; 1,248; 1,516 |
| 400 | 1,129 | 842 |

It won every pair at 40 and 80 clients. But 80 clients still keep under 0.6 of what 16 make, against 0.4 without it, and the one run of 400 was worse. That is too little for a new rule in the commit path.
Losers were answered nearly three times as fast there, and each abort is logged. We suspect that, and batches that take a turn though they are stale away from home.

## Wrong guesses

- **That waking the oldest batch sooner must help.** It made the two accounts take strict turns. The gain there seems to come from unfairness: while one
  direction holds the locks, its transfers commit together.
- **That escrow was needed for most of the gain.** Skipping doomed attempts alone gave about half as much.
