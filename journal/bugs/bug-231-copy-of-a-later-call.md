# Bug 231: a delayed copy of an application's retry was applied again

**No dated copy runs more than 2 minutes after its date. So that a long call can still commit, the date of its later copies trails the present by a minute.**

**How it showed.** A batch committed under a chosen ID. The application called again while the ID had over 2 minutes left, as the docs allow. A copy of that call was held up until
the ID had been forgotten, and was applied.

**Cause.** By the fix of [bug 153](bug-153-copy-delayed-past-its-id.md), a copy ran for the ID's whole time to keep from its own date. But the ID was kept only from the date of the first call.

**Fix.** The margin that callers must leave is now also the greatest age of a copy. A library used to keep the date of its first copy that may have run, so a call would have been refused for good
after an outage of 2 minutes. It now moves that date on, but by no more than the time to keep less the margin. So no copy outlives the ID, even if the client's machine is suspended.

We considered keeping an ID for longer whenever a retry gets its outcome. That costs an entry for each retry, and misses a retry whose only copy is the late one.

**Tests.** `a_late_copy_of_a_later_call_is_not_applied_after_its_ids_time` and `a_call_in_doubt_commits_after_an_outage_of_minutes`, in `sim/tests/sim/chosen_ids.rs`, and a test of the date in each library.

**Cost.** A copy that waits for over 2 minutes is sent again.
