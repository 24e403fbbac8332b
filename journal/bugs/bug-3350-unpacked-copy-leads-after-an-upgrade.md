# After an upgrade, an unpacked copy can make every replica delete early

**Fixed. A producer that compressed better than Kore does was [bug 4000](bug-4000-copy-of-better-compressed-events.md).**

- **Found by** an independent test of the fix of [bug 3306](bug-3306-restore-to-the-tier-counts-uncompressed.md).
- **How it shows.** Under release 0.2.0, both followers' disks were replaced, and their copies of a stream of 1.9 MiB took about 21. One of them led for some seconds after the upgrade. Then 10 MiB were written, and over 300 of the 1,300 old events were deleted, though the limit was 24 MiB. The same steps deleted nothing on the leader with no upgrade, or with no replaced disk.
- **Cause.** That release logged no sizes, and its moves unpacked what producers had compressed. The first leader logs what its own copy takes, and every later leader goes by that.
- **Fix.** Events that were found on the disk, copied or restored before they were measured count as if compressed. The leader compresses up to 16 extents of each segment, and takes the others to be like the one before. Letting a later leader lower the sizes would not help while the copy leads.
- **Cost.** Those reads, once. Such events that really were stored uncompressed count less than they take. Until they expire, a stream can pass its limit or its quota by the difference, and a limit must be lowered further to delete them.
- **Test.** `events_that_fit_as_first_stored_stay_though_an_unpacked_copy_leads_after_the_upgrade`, and the one after it. The one before it now writes events that do not compress, with the same assertions.
