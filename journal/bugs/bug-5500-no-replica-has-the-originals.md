# After an upgrade, the sizes of copies were settled as exact

**An earlier release's sizes stay estimates if a replica may have unpacked bundles, unless another has all the events and shows no sign of that.**

- **Found by** an independent test of the fix of [bug 4000](bug-4000-copy-of-better-compressed-events.md).
- **How it showed.** Under release 0.2.0, a stream with a limit of 32 MiB got 196 events with zstd, which took 3.7 MiB. All three disks were replaced in turn, and each copy took 25.9 MiB.
  After the upgrade, 12 to 14 MiB more were written, and events were deleted. So they were if two disks had been replaced, and the third was lost during the upgrade. With the fix, all stayed until the limit was reached.
- **Cause.** The leader logged the least of the replicas' sizes as exact, even if every answer was from a copy, or from a replica that lacked the events.
- **Fix.** Only a Kafka record batch of 8 KiB or more became a bundle. So each replica, the leader too, reads up to 16 extents of a log, and says whether it found such a record batch that is no bundle.
  If one did, the sizes become exact only if another has all the events and found none. Otherwise they stay estimates for good, like those of a restored copy. [Bug 5501](bug-5501-sample-misses-unpacked-bundles.md) is left.
- **Cost.** Such a stream can keep up to twice its limit until the earlier release's events go. That also hits originals which look like copies: Kafka's large record batches that did not compress, that were stored with compression off,
  or that compaction rewrote, and small ones that were published together. An answer takes one more byte. No stored format has changed.
- **Test.** `a_copy_keeps_what_the_original_would_though_no_replica_that_answers_has_the_original`.
