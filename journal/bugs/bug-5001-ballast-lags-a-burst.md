# Bug 5001: the room for a rewrite lagged behind a burst of writes

**A shard now reports its largest partition before the checkpoints that the log's growth starts. No data was at risk.**

**Found by.** Repeated runs of the cluster tests on a busy machine.

**How it showed.** A checkpoint of 20 MB already had a fifth of waste, while the ballast had only 18.9 MB. On a disk that filled just then, its rewrite would have had no room.

**Cause.** By reading: the size was reported every 50 ms, and a fast log starts checkpoints between those reports.

**Cost.** One pass over a shard's replicas for each 64th of the log.

**Test.** `waste_never_takes_the_room_for_its_rewrite_in_a_directory_of_many_files`. It failed in 1 of 120 runs without the fix, and in none of 120 with it, which is too few to prove the cause.
