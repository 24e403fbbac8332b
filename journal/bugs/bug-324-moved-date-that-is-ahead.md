# Bug 324: after `forget ids`, a resend whose date was ahead was applied twice

**A date says whether it has moved on from its call's first: it is odd if so. A partition that has given up IDs runs no such copy, however young it seems.**

**How it showed.** A batch committed, its call did not hear so, and its ID was given up. Every machine then lost power for 45 s. The call's next copy was applied again.

**Cause.** The fix of [bug 257](bug-257-long-call-after-forgetting.md) knew a long call's copy by its age, since its date trails the present by a minute. But cluster time leaves out a stop that
is in doubt, and the client's date does not. So the copy seemed 15 s old, like a new call's. A paused majority is behind in the same way.

**Fix.** No limit on dates can tell those two apart, so the client says which it is. A copy with its call's first date needs no exact clock: it is too old after 2 minutes of the log's time,
and the ID is kept for three. We chose the date's lowest bit over a new field, because the date is already in the log and in every message that carries a copy.

**Tests.** `a_copy_is_not_applied_after_its_id_was_given_up_though_its_date_is_ahead`, in `sim/tests/sim/chosen_ids.rs`, and the test of a later copy's date in each library.

**Cost.** A rule more for a library. A call after `forget ids` may now be in doubt for a minute before it can no longer commit, where it was 30 seconds.
