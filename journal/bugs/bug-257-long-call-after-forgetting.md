# Bug 257: after `forget ids`, a library's own resend could be applied twice

**Once a partition has been told to give up IDs, it runs no copy that is over 30 seconds old, if its ID is kept for long enough to have been one of them.**

**How it showed.** The runbook admitted it. A batch committed, and its call did not hear so. The ID was [given up](bug-154-chosen-ids-cannot-be-deleted.md) three minutes later.
If the call's timeout was longer than that, its next copy was applied too.

**Cause.** A long call's date [trails the present](bug-231-copy-of-a-later-call.md) by a minute, so its copies are never too old. For the same reason, a fixed floor on dates would not refuse them.

**Fix.** A copy whose date is younger than a minute still has the date of the call's first copy that may have run. If that one committed, the ID is still there. The limit is half of
that minute, which allows for an error in the client's date. The partition remembers the least `--kept-longer-than` of its orders, in its checkpoints.

**Since then.** A client's date can be further out than that. [Bug 324](bug-324-moved-date-that-is-ahead.md) replaced the limit with a mark in the date.

**Test.** `a_long_calls_copy_is_not_applied_after_its_id_was_given_up`, in `sim/tests/sim/chosen_ids.rs`. `replicas_forget_the_same_ids` covers the checkpoint.

**Cost.** A new item in checkpoints, which only an order causes. From then on, a call with such a long-lived ID that has been in doubt for 30 seconds can only learn
of a stored outcome. If there is none it ends as unknown, and the application must call again.
