# An upgrade makes HTTP retries with no time to keep fail with 400

**Open. A batch that was first sent before the upgrade to 0.4.0 runs afterwards only with `Idempotency-Keep`.**

- **Found by:** an independent test of an upgrade under load. The fix of bug 9209 caused it, and stays, because that bug paid twice.
- **How it shows:** 5 to 8 of 12 callers that retried through the switch got 400. Nothing was applied twice.
- **Cause:** 0.3.0 did not record which IDs it had forgotten. So `leave_legacy_rule` counts every first send until then as one that may have been kept for less than a day.
- **Fix:** None has been tried.
- **Test:** `a_batch_with_no_time_to_keep_runs_though_it_was_first_sent_before_the_upgrade`, which is expected to fail.
