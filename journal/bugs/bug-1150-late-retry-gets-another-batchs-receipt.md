# A late retry got another batch's receipt

**A different batch under a used ID was called committed if it was retried near the ID's end. It gets `id_reused` again.**

- **Found by** an independent test of the fix of bug 1111, which caused it. No release had it.
- **It showed** as a 200 for a put with `Idempotency-First-Sent`, whose key was then absent.
- **Cause.** The retry became a cancel, which gets the outcome of any batch.
- **Fix.** If the cancel finds an outcome, the batch is sent with a date that is always too old. That copy cannot run, and its fingerprint is checked.
- **Also fixed.** Rust's `commit_outcome` and `commit_with_report` ran a late retry again. `with_id` kept the old ID's first send, so a cancelled batch was cancelled under each new ID too.
- **Cost.** One more round trip for a late retry that has an outcome.
- **Tests.** `a_late_retry_gets_no_outcome_of_another_batch` and `no_call_runs_a_late_retry_until_it_has_a_new_id`.
