# Many tails read many times their user's quota

**Each tail got a page a minute, whatever its user's quota of bytes.**

- **Found by:** an independent test of guards, on three secured nodes.
- **How it showed:** 100 tails read 182 MB where 13 MB were allowed. Waiting fetches and Kafka's connections could do the same.
- **Cause:** The bucket forgave all debt beyond a minute, and a tail did not ask it again after its sleep.
- **Fix:** Debt has no cap, and only a change of the quota forgives it. A tail asks again once it is woken, and so does a native fetch that has waited.
- **Cost:** Reads from disk, relayed tails and Kafka's fetches that are under way together still end in one burst, for which the user then waits.
- **Test:** `one_event_that_wakes_many_readers_does_not_take_them_all_past_their_users_quota` and `reads_that_end_together_are_all_paid_for`.
