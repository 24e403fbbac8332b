# Bug 2402: HTTP's inspection said `too_old`, and the batch then committed

**A doubt about its age does not make an ID with no outcome too old.**

**Who found it.** A check of recorded histories.

**How it showed.** With `Idempotency-First-Sent`, in a doubt or from a fast clock, an ID whose copy was still on its way was called too old.

**Cause.** An inspection shared the rule of a cancellation, but had cancelled nothing.

**Fix.** An inspection goes by the age that cluster time shows. To delete the case caused [bug 2450](bug-2450-inspect-hides-a-forgotten-commit.md).

**Cost.** None.

**Test.** `an_inspection_over_http_does_not_call_an_id_too_old_that_can_still_commit`.
