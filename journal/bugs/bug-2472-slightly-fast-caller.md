# Bug 2472: a caller's clock that was a little fast made a late retry run again

**A node allows for the 10 seconds by which it lets that clock be fast.**

**Who found it.** A review of the fix of [bug 1111](bug-1111-late-retry-runs-again.md).

**How it showed.** An HTTP caller's clock was 9 seconds fast, and its key was kept for 5. Its retry ran after the key was forgotten. By the code, a cancel in the 10 seconds after any key's end could also deny a commit.

**Cause.** A node accepted a first send up to 10 seconds in the future, but took the age as exact.

**Fix.** It adds 10 seconds to the age when it asks whether the ID may be forgotten, and when it dates a copy. An inspection's `no_outcome` is not final, and is unchanged.

**Cost.** Over HTTP and plain gRPC, "too old" starts 10 seconds earlier. So a dated batch whose ID is kept for 10 seconds or less is not run.

**Test.** `a_callers_clock_that_is_a_little_fast_does_not_make_a_retry_fresh`.
