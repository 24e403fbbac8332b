# Bug 1801: HTTP's cancel called a committed batch aborted

**A node that is in doubt of the time treats every first send as too old, and otherwise goes by the later of its clocks.**

**Who found it.** An independent test of the operator's tools.

**How it shows.** After a reboot of all machines with no NTP, a batch committed, was forgotten, and was cancelled with its true `Idempotency-First-Sent`. The answer was 409.

**Cause.** The age was cluster time less the caller's date. In a doubt, cluster time is behind by the stop.

**Fix.** During a doubt the ID is still cancelled, but the answer is `too_old`. The command and the libraries use the caller's own clock, and still answer.

**Test.** `a_cancel_over_http_denies_no_forgotten_batch_while_the_stop_is_in_doubt`.
