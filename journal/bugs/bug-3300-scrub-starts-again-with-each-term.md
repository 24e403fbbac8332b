# Leaders that changed daily never read an object back

**A leader's first pause ends at a date that is the same for every leader.**

- **Found by** a review of the fix of [bug 2204](bug-2204-damaged-object-goes-unnoticed.md).
- **How it showed.** With a new term every 19 hours, two damaged objects of three were not found in eight days.
- **Cause.** Each term and each restart began a whole pause, which is a day for up to seven objects.
- **Fix.** The first read is due at the next multiple of the pause, by the date.
- **Cost.** None.
- **Test.** `a_damaged_object_is_found_though_no_leader_lasts_for_a_day`.
