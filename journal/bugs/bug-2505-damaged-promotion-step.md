# A damaged last step of a promotion blocked everything

**No promotion, cancellation, restore point or site lease was possible. Deleting the step revived the one before it.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** One bit of an old cancellation had flipped.
- **Cause.** Each step was stored once. `log/promotion` is no copy to rely on, because a late PUT can take it back.
- **Fix.** Each step has a copy under its own number. If both are damaged, the backup goes on, the fence stays as it is, and the commands say what to do.
- **Cost.** One more PUT for each step, and two more GETs for each read of the record.
- **Test.** `a_cancellation_and_a_decision_stand_though_their_objects_are_damaged_or_missing` and `a_record_with_no_sound_copy_stops_no_backup_and_lifts_no_fence`.
