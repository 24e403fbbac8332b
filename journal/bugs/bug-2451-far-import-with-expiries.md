# Bug 2451: a distant import with expiries sent one batch at a time

**An import sends more while its batches hardly wait for each other, however far away it is.**

**Who found it.** An independent test of the fix of [bug 2408](bug-2408-import-floods-a-slow-link.md), which caused it.

**How it showed.** With a round trip of 300 ms, 30 MB of rows with expiries took 43 seconds, and 5 without them.

**Cause.** An import began with one batch in flight, and added one only after a commit within 250 ms.

**Fix.** It adds one if the batch waited for under a quarter of what the quickest commit leaves of the second. That alone slowed an import on a link of 4 Mbit/s from 16 to 27 seconds, since every try made rows late. So it waits for 32 batches after a late one.

**Cost.** On a thin link, each try makes a few batches late, and they are put again. That import now takes 16.6 seconds, against 15.9.

**Test.** `distance_alone_holds_back_no_batch_with_expiries`.
