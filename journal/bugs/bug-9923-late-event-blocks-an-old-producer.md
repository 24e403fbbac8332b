# A day-late event blocks an old producer on a quiet topic

**A record batch that may be stored already times out. That a new one does so where all earlier events are deleted is open.**

- **Found by** an independent test of the fixes for retries.
- **It shows** when an idempotent producer that has run for days sends an event that is two days old, to a partition whose events were all deleted before that. It gets `REQUEST_TIMED_OUT` at each try, and its later events wait.
- **Cause.** The [search](bug-2314-retry-of-a-forgotten-record-batch.md) knows that no copy was deleted only if an older event is retained.
- **Not fixed.** The retention's age does not bound what is deleted: a trim, a limit of bytes or an earlier setting deletes younger events, whose retry would then be appended again. The search needs the time of the last deleted event, which it is not given.
- **Test.** `an_old_producers_late_records_are_appended_where_another_ones_are_all_deleted` is expected to fail.
