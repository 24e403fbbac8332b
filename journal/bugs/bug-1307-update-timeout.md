# Bug 1307: `update` outlasted its timeout

**Each step of `update` gets only the time that is left.**

**Who found it.** An independent test of the libraries under faults.

**How it showed.** With a timeout of 5 seconds, it took over 8.

**Cause.** Each read and commit had a whole new timeout.

**Fix.** One deadline covers the call, and no attempt starts in its last eighth.

**Cost.** A decision that takes longer than the timeout is no longer committed.

**Test.** The conformance case "an update ends within its timeout".
