# Bug 284: a log that was given up looked whole at the snapshot that replaced it

**A commit index that has gone back to 0 shows that a process gave the log up.**

**How it showed.** In reading the code for [bug 283](bug-283-map-of-a-lost-log.md), and then in a test.

**Cause.** A log is also lost if its commit index is past its end. The process that gives it up writes a hard state with a commit index of 0,
so the next replay no longer saw the loss when it came to a snapshot. It kept the old log's applied index and terms, and the control
group's old map, as in bugs [218](bug-218-lost-log-returns-in-replay.md) and 283.

**Fix.** Replay also gives a log up at a snapshot if it has applied entries and the last commit index is 0.

**Test.** `the_next_log_has_its_own_map_if_only_the_commit_index_showed_the_loss`, in `node/src/system/control.rs`, fails without the fix.

**Cost.** None.
