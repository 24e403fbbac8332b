# Bug 213: a founder that restarted before its first flush counted as having forgotten

**A sound write-ahead log with no mark has never discarded a group's log.**

**How it showed.** Seeds 37030388 and 37032037 of the simulator, with `--recovery`, at `00db6aa8`. A partition was moved twice before a
founder had any entry. It then waited for an operator, though at most one disk had been lost.

**Cause.** The fix of [bug 192](bug-192-founder-with-no-entry.md) takes a mark from an older cluster version to mean that any group may have
left and returned. It did the same when there was no mark at all.

**Fix.** A process writes a mark before anything else, so with no mark and no damage, no group has returned.

**Test.** `founders_that_restart_before_their_first_flush_do_not_count_as_having_forgotten`, in `sim/tests/sim/restarts/`, fails without the fix.

**Cost.** None.
