# Bug 6052: a quota kept out the events that a limit needed, after compaction was turned off

**Fixed. Nothing was lost, but the stream stayed full until a trim.**

- **Found by** an independent reading of [logged sizes](../logged-sizes.md), and shown in the storage tests only.
- **Cause.** Compacted events go only once newer events fill `--retention-bytes`, but the quota counted both. If they added up to more than the quota, the stream refused events before its limit could delete any.
- **Fix.** The quota treats them as it does an earlier release's events.
- **Test.** `a_quota_admits_the_events_that_push_out_compacted_ones_once_compaction_is_turned_off` failed before the fix.
