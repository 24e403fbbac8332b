# Live keys could still count more than they first took

**The log says how well each range was first compressed, and a count compresses its live keys at least that well.**

**Found by** the fix of [bug 2206](bug-2206-live-keys-were-compressed-anew.md).

**How it showed.** A replica with `--compress-events=false` compacted a stream at half its limit, restarted and led. It deleted half of the live keys.
So did any replica, if the producer had compressed them seven times as well as Kore does.

**Cause.** Only a pass's shares, which are in memory, said what the live keys had taken.

**Fix.** Each logged range has the best ratio, of any of its record batches, between the stored size and what Kore's compression makes of it. That holds for whichever events are left, so it needs no memory of a pass.
Logging the uncompressed size would not do: the live events may compress far better than the replaced ones.

A stream that is not compacted has only the first extent of each segment examined, since anything more would slow every stream. That left [bug 3301](bug-3301-compacted-later-with-an-unsampled-producer.md).

**Cost.** A compacted stream's leader reads each new extent once, and compresses each bundle again. Its effect on throughput was not measured. A range takes two more bytes in the log.
Live keys can pass their limit on disk by as much as they were once compressed better. Merged ranges take the better ratio.

**Test.** `live_keys_stay_under_a_leader_that_compresses_less_and_restarts_before_it_logs_its_pass`, and the one after it.
