# A failed listing passed for an empty one

**One error inside a 200 sent a promotion back to the last base.**

- **Found by** an independent test of the object store.
- **How it showed.** `promote --site-is-lost` succeeded, and the standby had none of 20 stored rows.
- **Cause.** `object_store` reads any XML as a listing, and takes a truncated page with no token for the last. It takes a 200 to a write on trust too.
- **Fix.** Such an answer becomes a 503, which is repeated. A promotion also looks twice, and fails if it finds no point.
- **Cost.** A listing is parsed twice.
- **Test.** `a_listing_that_fails_inside_a_200_or_is_cut_short_is_repeated`.
