# Bug 1322: a first send in the future made a cancellation look final

**A time of the first send that is over 10 seconds ahead gives `too_old`.**

**Who found it.** A review of the code.

**How it showed.** By the code, a batch that had committed and been forgotten would be reported as aborted.

**Cause.** All five libraries took such a time for an age of 0 or less.

**Fix.** They take it for an unknown age.

**Cost.** None.

**Test.** The conformance case "an outcome can be looked up, and made final".
