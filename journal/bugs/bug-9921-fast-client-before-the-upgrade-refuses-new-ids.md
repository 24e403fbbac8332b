# A fast client before the upgrade made new IDs invalid after it

**No row of an earlier release ends before the newest first send that its log has had.**

- **Found by** an independent test of the fixes for retries.
- **It showed** after one client had dated IDs 8 hours ahead. After the upgrade, 85 of 100 new IDs with no `Idempotency-Keep` got 400.
- **Cause.** Any old row may have answered that client. So each one that ended left [first sends](../forgotten-ids.md) up to the present. The model excused all refusals after such an upgrade.
- **Fix.** The upgrade moves the old rows forward by that client's lead, of at most a day, and the longest delay of a copy. To ignore those first sends instead was argued: that client's retry without its time to keep would run twice.
- **Test.** `a_fast_client_of_an_earlier_release_refuses_no_new_id`.
- **Cost.** Such an upgrade rewrites the chosen IDs once, as a leap does. They take their memory and answer for their names that much longer, and `forget ids` frees none before that client's date.
