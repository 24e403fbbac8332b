# After `restore --tier`, events counted uncompressed

**A limit of 24 MiB deleted most of a stream that had taken 1.9 MiB.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** The limit was set after the restore. With a backup of release 0.2.0 it was there from the start, and a few more writes deleted events.
- **Cause.** A backup has no size for a stream's last 4 MiB, or for any of an earlier release. Those events went only to objects, so the leader logged what they took there.
- **Fix.** The restore compresses such events, and logs those sizes, scaled to fit the limit as for any copy.
- **Cost.** That compression, on each machine. It was not measured.
- **Test.** `events_that_are_restored_to_the_tier_before_they_were_measured_count_compressed`.
