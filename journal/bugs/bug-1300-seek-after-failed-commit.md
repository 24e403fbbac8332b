# Bug 1300: a commit ignored a seek after a failed commit

**A seek moves the partition's entry at once, even after a failed commit. A commit that fails undoes the seeks before it.**

**Who found it.** An independent test of the libraries.

**How it showed.** A member polled ten debits, whose batch was aborted. It sought offset 5 and committed five. The group moved to 10.

**Cause.** The seek was deferred until the next poll, and the commit sent the old entry. A second failure also left the seek in force, so the first five were skipped.

**Fix.** The seek replaces the entry and keeps its `expected`. The rewind keeps that entry until the committed offset has been fetched.

**Cost.** None.

**Test.** The conformance cases "a commit has the seek after a failed one", "a failed commit undoes a seek" and "random steps count each event once". All five libraries failed each.
