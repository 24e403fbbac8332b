# Bug 5003: slow deletes freed only enough memory to end a shortage

**A shard now goes on moving rows for a minute after a shortage. Writes had resumed before too, and no data was at risk.**

**Found by.** A run of CI on a busy machine, in `scattered_deletes_of_medium_rows_give_memory_back`.

**How it showed.** After 60% of the rows were deleted, the node still used 79% of its limit.

**Cause.** [Rows were moved](bug-1703-deletes-free-no-memory.md) only during a shortage. The first few deletes ended that, so the gaps of the rest stayed.

**Cost.** A count of the gaps each second, for that minute.

**Test.** `slow_scattered_deletes_give_memory_back`. It failed in 6 of 8 runs without the fix, and in none of 16 with it.
