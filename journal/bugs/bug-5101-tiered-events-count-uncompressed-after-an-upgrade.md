# After an upgrade, events that were only in the tier counted uncompressed

**Events that left the disk before they were measured count as nothing.**

- **Found by** an independent test of upgrades.
- **How it showed.** Release 0.2.0 had moved 1,300 events to the tier, which had taken 1.1 MB on disk and 20.8 MB there. After the upgrade, 10 MB were written, and 350 of them were deleted, though the limit was 24 MiB.
- **Cause.** The leader logged the size of their objects, which are not compressed. The fix of [bug 3350](bug-3350-unpacked-copy-leads-after-an-upgrade.md) covered only segments.
- **Fix.** They count as a hole does. Compressing a sample of each object would only give an estimate, and retention would wait for the store.
- **Cost.** A limit in bytes deletes such objects only once later events fill it, even if it is lowered. Their age and a trim still delete them. They take no room on a disk.
- **Test.** `events_that_left_the_disk_before_they_were_measured_count_as_nothing`.
