# A replica whose log was damaged never caught up

**A replica that opens drops a backlog whose log is gone.**

A random seed of the simulator damaged the log of a node that was fetching a snapshot. After its restart the replica stayed empty, and its partition's move never ended.

Replay had put the entries after the snapshot in the backlog, and then found that the damage had taken the log's truncation point, so the log was dropped. The backlog stayed.
It was full, so the replica ignored every append. Its leader got no rejection, and never sent a snapshot.

The test is `a_backlog_that_has_outlived_its_log_holds_no_entry_back`. The fix costs nothing.
