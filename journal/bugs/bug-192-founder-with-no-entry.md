# A founder that never had an entry counted as having forgotten

**An empty log counts as lost only if its node has seen a map that placed the group elsewhere, or has given up a log that was damaged or had diverged.**

**How it showed.** Seed 27010733 of the simulator, at `fcdac623`, was the one of 3,000 that failed. One founder of a partition had been sent no entry, and another came back with an old
disk. The planner began two moves. When the faults had ended the partition still had no leader, though the third founder had every entry.

**Cause.** It comes from the fix of [bug 16](bug-016-founder-returns.md). After two moves, `is_blank_founder` took an empty log for that of a founder that has left the group and returned.
With the old disk, that made a majority that seemed to have lost data.

**Fix.** A node discards a sound log only on the word of a map that places the group elsewhere. So it notes each group that it founded and that a later map gives back.
Its marks carry those while they are on probation. Any other founder with an empty log only lags, as one with a single entry does.

**Test.** `a_founder_that_never_had_an_entry_does_not_count_as_having_forgotten`, in `sim/tests/sim/restarts/`.

**Cost.** A field in a record that only cluster version 3 writes. Below that version, a founder that restarts on probation still counts as having returned.
