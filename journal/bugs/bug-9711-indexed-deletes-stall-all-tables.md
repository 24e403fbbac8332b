# One batch of deletes in an indexed table stalled every node

**An index keeps what it parsed from each value of 2 KiB or more, so removing a row parses at most that much.**

**Who found it.** An independent test of scans, queries and indexes.

**How it showed.** One batch deleted 1,000 values of 192 kB, in a table with eight indexes. No put to another table committed for 6.4 s.

**Cause.** To find a row's entry, each index parsed the old value, on every replica at once. The command's own size said nothing of that.

**Fix.** The index has those rows' indexed values by slot, and follows their moves. Keeping them for every row would double the memory of most indexes. Parsing once for all indexes would still leave a cost with no bound.

**Cost.** 64 bytes and the indexed values, for each large row in each index. The index's size counts them.

**Test.** `a_large_row_leaves_without_its_value_being_read`, in `crates/core/partition/src/table/indexes.rs`.
