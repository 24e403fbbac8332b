# Bug 5503: after an upgrade, a Kafka stream can fill the disks

**Now a stated cost, and wider.** [Only sizes that were logged at first storage count](../logged-sizes.md#the-estimates-and-why-they-went), and any other event counts as zero. So any upgraded stream can take twice its limit. The status names it, and the upgrade steps say to leave room or to trim.

- **Found by** an independent test of that fix.
- **How it shows.** An uncompressed Kafka producer had filled a stream to its limit of 200 MiB, on nodes with a disk limit of 480. After the upgrade it grew to 386 MiB, and all writes were refused, in two runs of two. A limit of 38% of the disk passed.
  Lowering the limit by a fifth did not restore writes, and a quota does not stop the growth. A trim should free the room, but was not run.
- **Cause.** An uncompressed original looks like an unpacked copy, so its size stays an estimate. Those events go only once later ones fill the limit, and the disk limit refuses later ones first.
- **Not taken.** Counting estimates near the disk limit would bring bug 5500 back there.
- **Test.** `an_earlier_releases_events_are_named_and_stay_under_any_limit_until_later_events_fill_it`, and `streams_just_under_their_limits_lose_nothing_in_an_upgrade_or_a_restore` for the status and the trim.
