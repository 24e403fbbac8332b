# Bug 1703: freed rows stayed resident, so writes stayed refused

**Above 82% of its memory limit, a node moves rows out of memory that is mostly free. Resident size stays the one measure.**

**Who found it.** An independent test of the core.

**How it showed.** A table filled the nodes, and 60% of its rows were deleted at random. Minutes later a put of one byte was still refused.

**Cause.** mimalloc returns a region of equal blocks only when all are free, and the limit goes by resident size. So the node refused the writes that would have filled the gaps.

**Fix.** Each shard counts its rows by region of addresses, and copies those of sparse regions. The allocator puts the copies in gaps, so the pass needs no memory.
It is repeated while it closes a quarter of the gaps.

**What was tried.** Three other ways were dropped.

- `madvise` on the pages within each freed block was built first. It misses rows under 128 bytes or of 4 to 8 KiB, and costs a system call for each large buffer. With the pass and without it, the script passed with values of 1, 5 and 100 kB.
- Counting allocated bytes was only argued. It costs each allocation, and gaps would still serve only rows of their own size.
- `mi_unsafe_heap_page_is_under_utilized`, by its source, ignores the regions that mimalloc abandons when they fill, and is unsafe across threads.

**What remains.** The keys of an ordered index are not moved. Their gaps go to new keys.

**Cost.** Below 82%, one comparison for each tick. Above it, a count each second, paced to about a tenth of a shard while a pass runs.

**Test.** `scattered_deletes_of_small_rows_give_memory_back`, its twin for large rows, and the seeded tests in `cluster/at_limits.rs`.
