# An invalid batch with no time to keep was unavailable for ever

**If the lookup of an invalid batch's ID is refused, the batch gets that refusal.**

- **Found by** an independent test of the fixes for retries.
- **It showed** as 503 from a healthy cluster, for a batch that named a missing table and whose first send was among those of [forgotten IDs](../forgotten-ids.md).
- **Cause.** Each answer of the lookup that was not expected counted as "unavailable".
- **Fix.** The caller gets the 400 that asks for `Idempotency-Keep`. The batch's own error would hide that it may have run.
- **Test.** `a_forgotten_id_is_too_old_for_a_retry_a_cancel_and_an_inspection_on_every_interface`.
