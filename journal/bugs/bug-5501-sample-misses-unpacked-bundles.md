# A replica's sample misses its unpacked bundles

**Fixed.** [Only sizes that were logged at first storage count](../logged-sizes.md#the-estimates-and-why-they-went), and any other event counts as zero. It was what the fix of [bug 5500](bug-5500-no-replica-has-the-originals.md) left.

- **Found by** that fix. It has been shown only in the store's test.
- **How it shows.** No replica has an earlier release's originals, and the events that Kafka's producers compressed best are a small part of the partition. After the upgrade their copies' sizes count as exact, so an unchanged `--retention-bytes` deletes early.
- **Cause.** A replica reads 16 evenly spaced extents, and those events lie between them. By argument, it also misses a record batch whose events were all created in the millisecond of their commit, since nothing then shows that they came from Kafka.
- **What was tried.** The sample is the attempt. Two rules would close this, and were rejected by argument. To read every extent would read the whole disk for an answer that is awaited for a minute.
  To settle nothing would let every limited stream take twice its limit after every upgrade, which can fill the disks.
- **Test.** `a_copy_keeps_what_the_original_would_though_its_bundles_are_a_small_part_of_it` failed before the fix.
