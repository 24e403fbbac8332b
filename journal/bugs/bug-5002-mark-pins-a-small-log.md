# Bug 5002: the node's last mark kept a small log from being trimmed in a burst

**A mark is now renewed early once an eighth of the log, and at least 2 MiB, follows it. No data was at risk.**

**Found by.** Repeated runs of the cluster tests on a busy machine, after the fix of [bug 5000](bug-5000-reused-segments-pass-the-log-size.md).

**How it showed.** In 1 of 80 runs, a log of 32 MiB took 32.4 MiB. A trace showed the system worker's trim point about ten segments behind the shards'.

**Cause.** The log is kept from the last synced mark and its map on. Marks were written every 100 ms, and a burst fills most of a small log in that time.

**Cost.** Each early mark sends a round of heartbeats. With the default log of 2 GiB, that needs over 2 GiB a second.

**Test.** `nodes_keep_within_their_memory_and_writes_resume_after_deletes`, which shows it only by chance. It passed 100 of 100 runs with the fix, on a busy machine.
