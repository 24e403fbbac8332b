# After an upgrade, an unpacked copy can make every replica delete early

**Open. No fix has been built yet.**

- **Found by** an independent test of the fix of [bug 3306](bug-3306-restore-to-the-tier-counts-uncompressed.md).
- **How it shows.** Under release 0.2.0, both followers' disks were replaced, and their copies of a stream of 1.9 MiB took about 21. One of them led for some seconds after the upgrade. Then 10 MiB were written, and over 300 of the 1,300 old events were deleted, though the limit was 24 MiB. The same steps deleted nothing on the leader with no upgrade, or with no replaced disk.
- **Cause.** That release logged no sizes, and its moves unpacked what producers had compressed. The first leader logs what its own copy takes, and every later leader goes by that.
- **Fixes left to try.** That leader could compress the old events to measure them, as a restore to the tier does. It must then read each limited stream once, and a producer may have compressed better. Or a later leader with a smaller copy could lower the sizes.
- **Test.** `events_that_fit_as_first_stored_stay_though_an_unpacked_copy_leads_after_the_upgrade` is expected to fail.
