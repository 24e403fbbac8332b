# A restoring follower's own backlog held it at its disk limit

**A restoring follower that is short of room drops its backlog, and a transfer goes on at the limit.**

**How it showed.** A follower had 480 MiB of log and no table, 150 s after the last write. A restart did not help.

**Cause.** The backlog kept the log from being trimmed until the transfer ended, and at the disk limit the transfer asked for nothing.

**Fix.** Once the backlog pins more than the log's budget on a node that is short of disk or memory, it is dropped as in
[bug 81](bug-081-hot-follower.md). A transfer takes no disk, so it goes on at the limit. The fetched state is saved there only if it is no
larger than the file and the log that it frees.

**Test.** `a_backlog_does_not_pin_the_log_of_a_node_that_is_short_of_disk`, in `sim/tests/sim/catch_up.rs`.

**Cost.** None.
