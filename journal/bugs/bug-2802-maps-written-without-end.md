# Bug 2802: in a small log, a node wrote its map again without end

**Between two ticks, the system worker releases the log only if its growth is mostly the shards'.**

**Who found it.** The seeds of the fuzz targets, before any release. It was not seen on real processes.

**How it showed.** The rig's nodes, whose log holds under four maps, never came to rest.

**Cause.** The fix of [bug 2002](bug-2002-burst-overruns-the-log.md) renews old records whenever the log grows. The map and the control group's truncation point, which holds a map too, each made the other old.

**Fix.** The worker's own writes no longer call for a renewal before the next tick.

**Test.** `every_target_passes_on_its_seeds` hung without it.

**It remained at the rate of ticks.** An independent test of the core found that an idle node wrote 11 MB a second, with a log of 1 MiB and 1,000 long names.
A record is now written again only once the node has also logged four times its size. So a log can hold about six maps, whatever its size.
`an_idle_node_does_not_keep_writing_a_large_map` fails without that.
