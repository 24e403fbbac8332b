# A restart made a replica forget that its unmeasured events were a copy

**A node that does not compress counts the unmeasured events that it finds at its start as if compressed, if the log shows that the stream had compressed ones.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** Both followers of a stream of 2.8 MiB were replaced by nodes with `--compress-events false`, which restarted, and one of which led. A limit of 24 MiB then deleted 2,370 of 4,000 events.
- **Cause.** Only memory said which events were backfilled, so the leader logged what its unpacked copy took.
- **Fix.** As above. A node that compresses needs nothing, since it packs its copies. Calling all such events estimates would add two ranges to the log for each restart, for good.
- **Cost.** On such a node, up to 4 MiB of originals can count too little after a restart. A stream whose first compressed events are the unmeasured ones is left to [bug 5100](bug-5100-lower-limit-goes-by-an-estimate.md).
- **Test.** `a_copy_that_restarts_before_its_last_events_are_measured_counts_them_as_if_compressed`.
