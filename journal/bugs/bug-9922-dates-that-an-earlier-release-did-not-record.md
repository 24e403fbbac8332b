# An upgrade soon after a set-back or an order refuses new IDs

**An ID that an earlier release may have forgotten is refused. That this refuses new ones too is open.**

- **Found by** an independent test of the fixes for retries.
- **It shows** until the time reaches the newest first send from before the set-back or the order. After `accept-clocks`, IDs with no `Idempotency-Keep` get 400. After `forget ids` beside a fast client, all dated IDs are too old, for at most a day.
- **Cause.** That release deleted rows, and did not record [their dates](../forgotten-ids.md). Nothing tells a new ID from a retry of one of those.
- **Not fixed.** To refuse only what the old rule did would bring back [9205](bug-9205-forget-ids-pays-twice.md) and bug 9209 for those IDs, which pay twice.
- **Tests.** `a_set_back_under_an_earlier_release_refuses_no_id_without_a_time_to_keep` and `an_order_beside_a_fast_client_of_an_earlier_release_refuses_no_new_id` are expected to fail.
