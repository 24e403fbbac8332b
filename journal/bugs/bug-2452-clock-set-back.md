# Bug 2452: a clock that is set back makes a late retry run again

**Open. A retry looks younger by as much as the caller's clock has been set back since the first send.**

**Who found it.** An independent test of the fix of [bug 1111](bug-1111-late-retry-runs-again.md).

**How it showed.** A Python client's clock was 19 seconds fast. A payment whose ID was kept for 10 seconds ended as unknown, and committed. The clock was corrected, and a retry with the error's ID paid again, 17 seconds after the first send. With a longer time to keep, the step must be over the margin of 2 minutes and the timeout.

**Cause.** All five libraries take the age from the wall clock alone.

**Fix.** None has been tried. Within one process, a library could also keep a monotonic time with the ID, and take the greater age. A time that the caller stores, or sends to a node, has no such second reading.

**Cost.** None.

**Test.** Python's `test_a_late_retry_runs_once_although_the_clock_was_set_back`, which is expected to fail.
