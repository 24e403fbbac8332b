# Bug 444: a replay of dead letters panicked if their stream gained a partition

**Letters in a partition that is added during a replay are left for the next, like any others that arrive meanwhile. Nothing was lost or doubled.**

**Cause.** The replay looked up each letter's partition among the ends that it had taken as it began.

**Tests.** `added_partitions::a_replay_leaves_the_letters_of_a_new_partition_for_the_next`. The fix costs nothing.
