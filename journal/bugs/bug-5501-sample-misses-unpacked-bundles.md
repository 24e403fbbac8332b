# A replica's sample misses its unpacked bundles

**Open. It is what the fix of [bug 5500](bug-5500-no-replica-has-the-originals.md) leaves.**

- **Found by** that fix. It has been shown only in the store's test.
- **How it shows.** No replica has an earlier release's originals, and the events that Kafka's producers compressed best are a small part of the partition. After the upgrade their copies' sizes count as exact, so an unchanged `--retention-bytes` deletes early.
- **Cause.** A replica reads 16 evenly spaced extents, and those events lie between them. By argument, it also misses a record batch whose events were all created in the millisecond of their commit, since nothing then shows that they came from Kafka.
- **What was tried.** The sample is the attempt. Two rules would close this, and were rejected by argument. To read every extent would read the whole disk for an answer that is awaited for a minute.
  To settle nothing would let every limited stream take twice its limit after every upgrade, which can fill the disks.
- **Test.** `a_copy_keeps_what_the_original_would_though_its_bundles_are_in_no_sample` is expected to fail.
