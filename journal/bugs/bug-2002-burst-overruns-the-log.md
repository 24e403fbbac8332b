# Bug 2002: a burst of writes overran the log, and filled the disk

**The log's growth drives the checkpoints that free it, and writers wait before it passes its size.**

**Who found it.** An independent test of the core.

**How it showed.** Sixteen clients wrote until they were refused. A log of 64 MiB grew to 200, and filled its disk of 400 MiB. Deleting every row freed nothing.

**Cause.** A shard began four checkpoints every 50 ms, from a random group, and a trim needs all 48 groups. Nothing slowed the writers. The unsaved rows then had no room.
A replica that was restoring also kept its backlog, and with it the log, for as long as the node had room.

**Fix.** It has four parts.

- The checkpoint that holds the oldest log goes first, and each that ends starts the next. The log is trimmed whenever a 64th of it has been written.
- `LogGauge` counts the log that a local checkpoint can free. At 82% batches wait. At 87% Prepares wait too, and followers take no entries. The workers get a size that is up to 32 MiB smaller, for flushes that overrun their segments.
- A restoring replica drops a backlog that pins the log. The flusher trims the log itself if it has outrun the thread that does.
- Rows that no checkpoint has yet count towards the disk's mark at 85%.

**What was tried.** A plain stop made writes time out in three simulated stories, whose partition is five times its log. So a rewrite now gives out the last fifth of the log as it goes on.
With no margin, a log of 32 MiB reached 32.4. Counting all unsynced bytes jammed seed 25 of `--snapshots`: entries that could not commit were written again and again,
so the follower that they needed took none. Only new entries count now.
With logs of 16 KiB, followers that refused entries needed one snapshot after another, and transfers that dropped every backlog never ended. So the two marks have floors,
and a node with room drops a backlog at most three times for each sender.

**What remains.** [Bug 2050](bug-2050-log-passes-its-size.md) has the cases in which the log still passes its size.

**Cost.** A few comparisons for each batch, append and iteration. Writers go no faster than checkpoints. A follower that lags needs a snapshot sooner, by three quarters of the margin.

**Test.** The seeded tests in `cluster/at_limits.rs`, which measure each log every 20 ms.

**A suspicion that was refuted.** `Checkpoints::save` would write a slice twice if it found the disk full after advancing its position. But a failed sync is never `Error::Full`, and since
[bug 1701](bug-1701-full-disk-at-unlink.md) nor is a failed deletion.
