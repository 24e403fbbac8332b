# Bug 3503: Python's blocking processor took every failure for an old outage

**The caller's own thread says which error it is handling.**

**Who found it.** An independent test of the libraries.

**How it showed.** `Client.process` was started in the `except` block of an outage, and retried a bad event for ever.

**Cause.** The fix of [bug 2406](bug-2406-python-blames-an-old-outage.md) asked the event loop's thread.

**Fix.** Each client passes that error to the processor.

**Cost.** None.

**Test.** `test_an_outage_that_its_caller_handles_excuses_no_event_of_a_blocking_processor`.
