# Bug 2405: a Python poll during a commit doubled an event

**A commit's answer marks only the offsets that it sent, and only if nothing has superseded it.**

**Who found it.** A review of the fix of bug 1319.

**How it showed.** One task polled while another's `commit` was in flight, and two events counted as three. Beside `commit_offsets`, the poll's offsets were never committed.

**Cause.** A consumer is for one task at a time, but nothing checked that. `commit_offsets` marked all that had been polled when it returned. A poll rewound, and the commit's answer then advanced the offset that the next commit expected.

**Fix.** A rewind or a later commit makes the answer change nothing. The next commit then gets `offset_moved`. TypeScript refuses such calls, and Rust cannot express them.

**Cost.** None.

**Test.** `test_a_poll_during_a_commit_doubles_no_event` and `test_a_commit_of_offsets_passes_no_event_that_was_polled_meanwhile`.
