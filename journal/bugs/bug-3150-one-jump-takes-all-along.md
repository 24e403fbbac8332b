# Bug 3150: one monotonic clock's jump ended every key and ID

**The fix of [bug 3108](bug-3108-paused-majority-sets-the-rest-back.md) caused it, and is undone. No release had it.**

**Found by.** An independent test of that fix, on real processes.

**How it showed.** The monotonic clock of one machine of three jumped 10 minutes ahead. All 32 leases of 5 minutes were gone after 6 s, and all 32 retries under IDs that were kept for 5 minutes ran twice. On `5e9d2a8b` none ran twice, and 7 leases ended, by [bug 3151](bug-3151-leaders-monotonic-clock-jumps.md).

**Cause.** A lead that no fast clock could have gained won the vote, as a sign that the others had been paused.

**Fix.** The median outvotes such a node again.

**Cost.** Bug 3108 is open.

**Test.** `a_jump_of_a_followers_monotonic_clock_ends_no_key_early`.
