# A runaway stream with no quota can stop all new data

**Fixed beside another stream. Open for a cluster's only stream, where the fix breaks another promise.**

- **Found by** a review of Kore's own documents.
- **How it shows.** The disk reaches its limit, and tables are refused too. Nothing is lost.
- **Cause.** The default stopped only a stream that had half of a crowded disk, beside another.
- **Fix.** A node notes each stream's size as its disk passes 75%. Two thirds of the way to the limit, it stops each stream that has taken a third of that way.
- **Cost.** A stream that rightly grows is refused from about 82%, and not 85%, unless it has a quota. Each restart lets a runaway take two thirds of what is left.
- **What was tried.** The same rule was built for a lone stream, and stopped it in time. But `while_the_store_is_away_writes_go_on_until_the_disk_limit_and_nothing_is_lost` and `dropping_a_stream_gives_disk_back` then failed. They hold the promise that such a stream takes writes until the disk limit. Any rule that leaves room for tables stops it before that.
- **Test.** `a_stream_with_no_quota_is_stopped_though_it_has_under_half_of_the_disk`. `a_clusters_only_stream_is_stopped_before_it_stops_the_tables` is expected to fail.
