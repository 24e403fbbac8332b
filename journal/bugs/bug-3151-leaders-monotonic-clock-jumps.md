# Bug 3151: a jump of a leader's monotonic clock ends keys early

**This is open, and no fix has been tried.**

**Found by.** The control for [bug 3150](bug-3150-one-jump-takes-all-along.md), on real processes of `5e9d2a8b`.

**How it shows.** The monotonic clock of one machine of three jumped 10 minutes ahead. Of 32 leases of 5 minutes, 7 were gone after 6 s. Some retries under chosen IDs then got 503.

**Cause.** By the code, the jump makes every reading of a peer look stale, so the node goes on by its own time until the next vote. Its leaders log that time meanwhile.

**What is left to try.** A leader could log no time that is far ahead of every follower that checked it.

**Test.** `a_jump_of_a_leaders_monotonic_clock_ends_no_key_early` is expected to fail.
