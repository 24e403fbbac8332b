# Bug 1604: tries at a snapshot kept each other from succeeding

**This is fixed. A cut pauses no leader until all have said that they are not resting.**

**Found by.** A sweep of fresh simulator seeds: seven with `--snapshots` at `5e9d2a8b`.

**How it showed.** With every fault over, a reader got no snapshot for a minute. Nearly all its cuts were refused.

**Cause.** A cut that one resting leader refused had paused the others, which then rested and refused the next. A node that takes cuts waits out the longest rest, so on real processes it takes two nodes that both believe that they lead partition 0. The simulator always has several readers.

**Fix.** A first round asks each leader for its rest.

**Cost.** One more round trip before the first page of a snapshot of all partitions. Writers are not paused for it.

**Test.** `a_cut_pauses_no_leader_while_another_rests`.
