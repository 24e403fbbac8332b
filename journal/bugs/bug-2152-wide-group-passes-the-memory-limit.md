# One request to a wide group can pass the memory limit

**Open. A join to a group of 32,768 partitions takes up to 230 MiB for a moment, of which 2 MiB are counted.**

- **Found by:** an independent test of the fixes to groups' memory.
- **How it showed:** Under a limit of 512 MiB, one join took a node from 326 to 534 MiB. Its group's name had 249 bytes. With names of 20 bytes, six joins took one from 363 to 527. Thirty OffsetFetch requests for all offsets of groups with long names took one from 361 to 652.
- **Cause:** All of a group's owner rows are written in one batch. [The bound on rows in flight](bug-2101-groups-work-at-once.md) lets one batch start whatever its size. A fetch of all of a group's offsets is also one batch, and counts as 1,024 rows.
- **Why it is open:** The owner rows fence zombies, so they must change in the same commit as the assignment. Refusing the join would not be enough, since removing a dead member writes as many rows and must not wait. So the commit must take less memory for each row, or owners need fewer rows.
- **Test:** `a_join_of_a_wide_group_stays_within_the_memory_limit`, which is expected to fail.
- **What was tried:** The test's node peaked at 203 MiB, under a limit of 160. Freeing the coordinator's second copy of the batch early, and sizing its buffers exactly, gave 195 to 197 in three runs. Also leaving out the deletes of fencing tokens gave 133 to 139. But that is safe only for a stream's first owners, and does nothing for fetches. Neither was kept. Shorter keys, or one owner row for a range of partitions, would change stored rows, and were not tried.
