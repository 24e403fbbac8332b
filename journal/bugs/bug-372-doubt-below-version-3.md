# Bug 372: below cluster version 3, expired keys were found after a short stop

**Such a cluster believes a majority of its clocks about a short stop at once.**

**How it showed.** Three machines at cluster version 2 lost power for 10 s, and two came back. All clocks were right. Every key was found for 10 s after its TTL, for as long as the third stayed down.

**Cause.** The fix of [bug 328](bug-328-stop-believed-too-soon.md) kept a short stop in doubt until every node was heard. Requests then waited for the keys that may have expired, but only if the log can hold the doubt.
That needs version 3.

**Fix.** Bug 328's rule was first kept to version 3, and then undone.

**Test.** `a_majority_ends_a_short_stop_below_cluster_version_3`, in `sim/tests/sim/clocks_after_a_stop.rs`.

**Cost.** Bug 328 stays open in part.
