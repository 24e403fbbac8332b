# Bug 5503: after an upgrade, a Kafka stream can fill the disks

**Open. The fix of [bug 5500](bug-5500-no-replica-has-the-originals.md) caused it, and was kept, because that bug lost events and this one loses none. No fix was tried.**

- **Found by** an independent test of that fix.
- **How it shows.** An uncompressed Kafka producer had filled a stream to its limit of 200 MiB, on nodes with a disk limit of 480. After the upgrade it grew to 386 MiB, and all writes were refused, in two runs of two. A limit of 38% of the disk passed.
  Lowering the limit by a fifth did not restore writes, and a quota does not stop the growth. A trim should free the room, but was not run.
- **Cause.** An uncompressed original looks like an unpacked copy, so its size stays an estimate. Those events go only once later ones fill the limit, and the disk limit refuses later ones first.
- **What is left to try.** Counting estimates near the disk limit would bring bug 5500 back there. The status could name the stream.
- **Test.** `a_full_stream_keeps_to_its_limit_after_an_upgrade_though_its_producer_did_not_compress` is expected to fail.
