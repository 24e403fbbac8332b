# Bug 2450: HTTP's inspection said `no_outcome` of a forgotten commit

**It says `too_old` once cluster time is past the first send plus the time to keep.**

**Who found it.** An independent test of the fix of [bug 2402](bug-2402-inspect-says-too-old.md), which caused it.

**How it showed.** A caller asked with `Idempotency-First-Sent`, after the key's time. The API had promised `too_old` for that. The caller got `no_outcome`, sent the batch again, and paid twice.

**Cause.** That fix dropped the answer for every age. It had been wrong only for an age that was in doubt.

**Fix.** The answer is back for an age that cluster time shows. No copy that has its first send can run by then.

**Cost.** None.

**Test.** `an_inspection_over_http_calls_a_forgotten_commit_too_old`.
