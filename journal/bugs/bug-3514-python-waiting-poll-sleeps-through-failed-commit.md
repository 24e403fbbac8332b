# Bug 3514: a waiting Python poll slept through a failed commit

**A failed commit wakes the poll.**

**Who found it.** An attack on the fix of bug 3502.

**How it showed.** A poll waited in one task while a commit was aborted in another. On a quiet stream, the commit's events did not come again.

**Cause.** The poll looked for a failed commit only when an event or an assignment woke it.

**Fix.** The failure wakes it too.

**Cost.** None.

**Test.** `test_a_waiting_poll_gets_the_events_of_a_failed_commit_on_a_quiet_stream`.
