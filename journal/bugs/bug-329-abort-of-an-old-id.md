# Bug 329: an ID that was too old got an abort while a stop was in doubt

**A batch whose ID may be too old waits for the doubt to end, even if another partition has voted against it.**

**How it showed.** The simulator's seed 43, once doubts lasted longer. A batch arrived after its ID's window, and was told that an add was out of bounds.

**Cause.** Home checked whether the ID might be too old only as it evaluated its own part. After a vote against the batch, it skips that, and so it stored the abort.

The abort was true: the log's time leaves the stop out, so no earlier outcome of the ID had been forgotten. But an ID past its window must not be run at all.

**Test.** `nor_does_an_old_id_get_an_abort`, in `sim/tests/sim/clocks_after_a_stop.rs`. The fix costs nothing.
