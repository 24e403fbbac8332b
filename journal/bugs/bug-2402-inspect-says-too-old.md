# Bug 2402: HTTP's inspection said `too_old`, and the batch then committed

**An ID with no outcome is reported as that, whatever its age.**

**Who found it.** A check of recorded histories.

**How it showed.** With `Idempotency-First-Sent`, in a doubt or from a fast clock, an ID whose copy was still on its way was called too old.

**Cause.** An inspection shared the rule of a cancellation, but had cancelled nothing.

**Fix.** That case is deleted.

**Cost.** None.

**Test.** `an_inspection_over_http_does_not_call_an_id_too_old_that_can_still_commit`.
