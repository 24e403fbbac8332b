# Bug 2050: a log can still pass `--log-size`

**Open. A follower that would otherwise never catch up lets its log grow, and so does a very small log. Nothing is lost.**

**Who found it.** An independent review of the fix of [bug 2002](bug-2002-burst-overruns-the-log.md), which left these cases.

**How it shows.** In the simulator, a follower's transfer outlasted eight logs of writes. Its log grew to seven times the size of a healthy one.

**Cause.** Writers wait only for log that a local checkpoint can free soon. So nothing bounds the log in these cases:

- A follower rewrites a Raft group that is larger than the log, while its disk has room. If it waited, it would fall behind its leader's log, and each snapshot would end in the same rewrite.
- A replica waits for a snapshot after a restart, or after losing its checkpoint. It keeps its entries, because a commit may have counted on them.
- The log is under 16 MiB, and batches are large. The two marks at which writers wait have floors.
- The disk is full. New data is refused there, and deletes must get through.

**What was tried.** The fix of bug 2002 first had no floors, and dropped every backlog that pinned the log. Followers then needed one snapshot after another, and slow transfers never ended.
A bound needs the leader to slow its writers for one follower, so a slow node would slow the whole cluster. That was not built.

**Fixed for a long transfer.** No commit counts on the entries that follow a snapshot, and the backlog has them in memory. So they now leave the log when they pin it, and the transfer needs no later checkpoint.
A crash loses them, and the next transfer then fetches a later one. That replaces the three drops of the backlog that a transfer was allowed.
The same after a restart needs the log to record that nothing has counted on it, which is a new stored record.

**Tests.** `a_log_keeps_to_its_size_through_a_long_transfer`, in `sim/tests/sim/catch_up.rs`, now passes. `a_log_keeps_to_its_size_through_a_long_transfer_after_a_restart` is expected to fail. It shows the second case.
