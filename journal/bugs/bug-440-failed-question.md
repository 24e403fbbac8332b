# Bug 440: a failed question about a batch said that the batch was not attempted

**When `/v1/batch/outcome`, `/v1/batch/cancel`, `kore batch inspect` or `kore batch cancel` fails, the outcome is unknown, as in Go, Java and Python.**

**How it showed.** A batch committed, and its partition then had no leader. Both routes gave 503 with `"outcome": "not_attempted"` and the batch's request ID.
With no node reachable, both commands exited with 4. The docs say that these describe the batch and not the question, so a caller could pay again under a new ID.

**Cause.** The routes shared their errors with `POST /v1/batch`. The commands converted only the failures that a retry can fix, and only after connecting.

**Fix.** Every failure of a question has the outcome `unknown`, a refused login included. Its status is 504 if a retry may help, and the exit code is 5.

A write whose ID had become too old also printed "This attempt wrote nothing", though the command's own first copy may have committed. It now says that the batch may have.

**Tests.** `outcomes::a_question_that_fails_never_says_that_the_batch_was_not_attempted`. The fix costs nothing.
