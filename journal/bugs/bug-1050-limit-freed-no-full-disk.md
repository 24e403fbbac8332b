# A lower limit on a compacted stream freed no full disk

**The leader counts the live keys by reading alone.**

**Found by** an independent test of the fix of [bug 1001](bug-1001-late-compaction-lost-live-keys.md). No release had it.

**How it showed.** A compacted stream filled three file systems of 400 MB. A minute after `--retention-bytes 20MiB`, it still took 320 MiB of each, and writes were refused.

**Cause.** The limit waited for a finished pass of compaction, and a pass needs room for a new segment. It also waited for `min.compaction.lag.ms`.

**Fix.** A count reads the log from its end, and stops once the live keys take the limit. It compresses them in memory, as a pass would.
It has one bit for each key's hash, so a collision can only make the stream keep more.

**Cost.** For each half of the limit that is written, the leader reads the retained events twice more. That takes up to 32 MiB of memory.
By calculation, a limit that fits 60 million keys of one partition keeps an eighth more, and one that fits over 268 million deletes nothing.

**Test.** `a_limit_frees_a_full_disk_by_the_live_keys_alone`, `a_limit_applies_to_live_keys_that_are_too_young_to_be_compacted`
and `live_keys_count_what_they_take_once_they_are_compacted_and_compressed`.
