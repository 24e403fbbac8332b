# Bug 9616: a restore to a time deleted events within a stream's size limit

**What a restore or a standby stores is a copy, whose size no limit counts.**

**Found by** an independent test of the operator's tools.

**How it showed.** A stream had 155 MB in 0.1 MiB, under a limit of 1 MiB. The restored cluster deleted 267 of its 270 events. A lagging standby did the same at its promotion.

**Cause.** The replay never flushed, so the store wrote each 128 MiB without compressing it. Those segments passed for first stored. The new leader measured the events whose sizes the original had yet to log, at their plain size.

**Fix.** The replay flushes as it goes, and all its segments are copies. Flushing alone was rejected: many groups replay at once, and together can still outrun it.

**Test.** `replayed_events_are_compressed_and_no_limit_counts_their_new_size`.

**Cost.** The last events before the cut, about half a second of them, count as zero bytes, as the manual already said.
