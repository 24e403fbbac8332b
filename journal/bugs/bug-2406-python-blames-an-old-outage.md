# Bug 2406: a Python processor took every failure for an old outage

**The error that its caller was handling excuses no event.**

**Who found it.** A review of the fix of bug 1308, which caused it.

**How it showed.** A processor was started in the `except` block of an outage. A bad event was retried for ever, and never became a dead letter.

**Cause.** Python chains each new error to the one that is being handled, and the processor follows that chain.

**Fix.** It stops at the error from before its start. The suspicion was of `raise ... from None`, and that is still followed on purpose: it hides a traceback, and the outage is no more the fault of the event. A handler that means otherwise raises `DeadLetter`.

**Cost.** None.

**Test.** `test_only_an_outage_that_the_handler_has_met_excuses_an_event`.
