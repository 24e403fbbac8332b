# Freed rows stayed resident, so writes stayed refused

**Above 75% of its memory limit, a node returns the pages of each freed block at once.**

**Who found it.** An independent test of the core.

**How it showed.** Writes stayed refused after 60% of a table was deleted at random, and after a paused node caught up.

**Cause.** mimalloc returns a run of blocks only when all are free, and the limit goes by resident size.

**Fix.** The allocator calls `madvise` on the whole pages within a freed block. Resident size stays the one measure. Blocks that hold no whole page are not helped.

**Cost.** Above 75%, a system call for each large block that is freed, and a fault when it is used again. It was not measured.

**Test.** `scattered_deletes_give_memory_back`.
