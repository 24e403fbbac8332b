# Bug 9719: sweeps of an indexed table fell behind its writers for good

**What writers earn for a sweep is not charged for indexes.**

**Found by** an independent test of the fix of bug 9712.

**How it showed.** With eight indexes and 8,000 small rows a second, the table grew without bound, look-ups failed, and the last timer was 41 s late.

**Cause.** A row was charged 1 KiB for each index, and its writer had earned about 200 bytes.

**Fix.** Only the fixed part of the allowance is charged for indexes.

**Test.** `a_sweep_removes_as_many_indexed_rows_as_were_written`.

**Cost.** On a shard that logs much, indexed rows that expire together are spread less.
