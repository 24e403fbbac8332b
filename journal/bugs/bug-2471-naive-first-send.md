# Bug 2471: Python took a first send with no zone for local time

**It counts as local time or UTC, whichever is earlier.**

**Who found it.** A review of the fix of [bug 1111](bug-1111-late-retry-runs-again.md).

**How it showed.** West of Greenwich, a time from `utcnow()` or a database looked hours younger. A late retry ran, and by the same age a cancel would call a forgotten commit cancelled.

**Cause.** `datetime.timestamp` assumes the local zone.

**Fix.** The earlier reading is safe for both. To refuse such a time would break a program's `cancel`, in the middle of an outage.

**Cost.** Outside UTC, such a time can be "too old" early, by the zone's offset.

**Test.** `test_a_first_send_with_no_zone_is_not_taken_for_a_later_one`.
