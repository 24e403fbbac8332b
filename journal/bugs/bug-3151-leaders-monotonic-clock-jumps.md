# Bug 3151: a jump of a leader's monotonic clock ends keys early

**This is fixed, by [no-time-no-service](../no-time-no-service.md). A follower that is behind objects, and a stamp stays near its check.** The test is `a_jump_of_one_monotonic_clock_changes_no_lifetime`. The rest of this entry is from before that.

**Found by.** The control for [bug 3150](bug-3150-one-jump-takes-all-along.md), on real processes of `5e9d2a8b`.

**How it shows.** The monotonic clock of one machine of three jumped 10 minutes ahead. Of 32 leases of 5 minutes, 7 were gone after 6 s. Some retries under chosen IDs then got 503.

**Cause.** By the code, the jump makes every reading of a peer look stale, so the node goes on by its own time until the next vote. Its leaders log that time meanwhile.

**What was tried.** Each worker noted any gap of over 250 ms between two readings of its clock. Its leaders then used no time until a quorum had come as far, a majority had agreed, or 4 s had passed.
Jumps from a third of a second to 10 minutes then ended no key early, and 2,000 fresh seeds passed with `--mixed`. A jump of 230 ms still did, since an idle worker reads its clock only every 100 ms.

**What is left.** It was never run on real processes, where a busy machine has such gaps often. So its cost is unknown, and it is left out.
