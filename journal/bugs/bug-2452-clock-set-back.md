# Bug 2452: a clock that is set back makes a late retry run again

**Fixed. The partition now keeps an ID until its own date has passed, so no caller's clock counts: see [first-send](../first-send.md).** What follows is the earlier attempt, which held the interface fixed.

**Who found it.** An independent test of the fix of [bug 1111](bug-1111-late-retry-runs-again.md).

**How it showed.** A Python client's clock was 19 seconds fast. A payment whose ID was kept for 10 seconds ended as unknown, and committed. The clock was corrected, and a retry with the error's ID paid again, 17 seconds after the first send. With a longer time to keep, the step must be over the margin of 2 minutes and the timeout.

**Cause.** All five libraries took the age from the wall clock alone.

**Fix.** Each library also keeps a monotonic reading with the ID or batch, and takes the greater age. The wall clock still counts, because the monotonic one stops in a suspend. That age decides whether the retry runs, dates its copies, and judges its cancellation.

**What is left.** A stored time, or a serialized ID, has no second reading. Nor has a time that is given to a plain cancel, except in Go. After a step back, such a call has the same bytes and meets the same cluster as that of a young batch that never arrived. So Kore must run both or neither. The caller would have to store cluster time instead, which needs a new interface.
A library [allows 10 s for a fast clock](bug-3106-waiting-retry-gets-a-late-abort.md) only when it judges an abort. When it sends, the margin is half the ID's time, which is less for an ID that is kept for under 20 s.

**Cost.** None.

**Test.** The conformance case "a clock set back hides no age". libfaketime has no hold on Go, which has `TestAClockThatWasSetBackHidesNoAge`. Python's `test_a_late_retry_with_a_stored_time_runs_once_although_the_clock_was_set_back` is expected to fail.
