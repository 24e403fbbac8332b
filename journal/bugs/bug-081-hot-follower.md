# A follower of a hot partition never caught up

**A transfer outruns the writes, and keeps what it has loaded when its backlog overflows.**

**How it showed.** A follower of a 350 MB partition that took 30 MB/s fetched the table five times over, and caught up only when the writes stopped.

**Cause.** Each shard had a fixed share of `--catch-up-rate`, which was 9 MB/s with 28 shards. The entries that waited for the transfer reached
512 MiB first. The follower then took no more, its leader trimmed them, and the next snapshot began at the first byte.

**Fix.**

- The shards that are fetching divide the rate. A transfer may also fetch twice what its partition commits, whatever the rate.
- A follower whose backlog is full drops it, and moves its truncation point up, as if it had installed a later snapshot. It stays on
  the live log, and goes on reading the sender's file, to which the sender appends a later checkpoint. That has each row once,
  however often it was written. Chunks double each time, in case round trips are the limit.
- A sender serves the checkpoints that it has while it writes the one that is needed.

Dropping is safe only for entries that no commit counted on. So it needs a replica that has been restoring ever since it installed
a snapshot, in this process. One that has lost its checkpoint, or has restarted, keeps its backlog, and may need a second pass.
A larger backlog was not an option, as it only moves the limit.

**Test.** `one_pass_is_enough_though_the_backlog_overflows` and `a_backlog_that_counted_towards_commits_is_never_dropped`, in
`sim/tests/sim/catch_up.rs`. Random seeds now have small backlogs too.

**Cost.** A node can take more than `--catch-up-rate`, by twice the rate of writes to the partitions that it fetches. `Fetch` has a new field.

**Review.** An independent review traced each way in which a restoring replica's acknowledgement, vote or log could count, also after a new epoch and in a
rebuild, and found none that counts on a dropped entry. It added `nothing_is_lost_in_a_crash_after_a_backlog_was_dropped`. It found that a slow transfer
could fill its sender's disk, which is [bug 171](bug-171-transfer-fills-its-sender.md). It read the fixes of bugs 83, 85 and 88 too, and found nothing.
