# Bug 40: a Commit stopped a survivor at every start

**A Commit of an intent that has lost its vote is reported as a torn batch, and no longer stops the node.**

**How it showed.** The survivor panicked with `a batch committed without our vote`. The entry was in its log, so it did so at
every start.

**Cause.** The survivor lacked the entry at which a queued intent had got its locks and voted for the batch. The intent voted
again, this time against, and stayed for its request ID. Home's Commit then named it. Only an intent that was still queued
was allowed for, and only in a later epoch.

**Fix.** Both cases are tears, in any epoch. The intent that voted against applies nothing, but stores the outcome under the
request ID, so that a retry does not run the batch again. Every entry that this changes used to panic, so it needs no cluster
version.

**Test.** `a_commit_of_an_intent_that_has_voted_against_is_a_tear_and_keeps_its_outcome`, in `partition/src/participant.rs`.

**Cost.** None.

**Review.** An independent reading followed each decision for an intent that has voted against. It applies nothing, and
releases only its own locks.
