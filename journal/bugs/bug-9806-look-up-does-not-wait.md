# Bug 9806: a look-up did not wait for a build

**A look-up is retried outside the retry budget while its index is being built.**

**Found by** an independent test of queries.

**How it showed.** Look-ups with a timeout of 60 s failed after 0.1 to 8 s.

**Cause.** The node that merges a look-up asks each group with its own client, whose budget allows 50 retries in all.

**Fix.** That client retries `IndexBuilding` until the deadline. So every library and HTTP wait, and a build no longer spends the retries of other forwarded calls.

**Test.** `a_call_waits_for_an_index_beyond_the_retry_budget`.

**Cost.** A waiting look-up asks each unbuilt group about seven times a second.
