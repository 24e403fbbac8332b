# A runaway stream with no quota can stop all new data

**Open: no default can tell a runaway from a stream that rightly grows.**

**Found by** a review of Kore's own documents.

**How it shows.** The stream is the only one, or has under half of the disk. The disk reaches its limit, and tables are refused too. Nothing is lost.

**Cause.** The default stops only a stream that has half of a crowded disk, beside another.

**What was considered.** Stopping a lone stream at 75% was built, and [taken out again](../stream-quotas.md): it refused the main job with a tenth of the disk unused. Two clusters can have the same sizes and growth, with payments growing in one and clicks in the other. So any other default stops the payments in one of them.

**Test.** `a_clusters_only_stream_is_stopped_before_it_stops_the_tables` is expected to fail.
