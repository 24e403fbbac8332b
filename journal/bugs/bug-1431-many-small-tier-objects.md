# A backup could not copy many small objects of the tier

**With a distant store, the backup failed with "no replica has offset 0".**

- **Found by** an independent test of the object store.
- **How it showed.** A partition had 960 small objects, and each read took 200 ms.
- **Cause.** A node gathered 4 MiB with no limit in time. The command gave up after ten seconds, and asked another for the same offset.
- **Fix.** A node answers after two seconds with what it has.
- **Cost.** Such a backup has more, and smaller, objects.
- **Test.** `a_slow_tier_of_small_objects_is_answered_for_before_the_backup_gives_up`.
