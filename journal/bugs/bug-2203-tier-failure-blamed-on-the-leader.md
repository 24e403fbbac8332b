# A failed read of the tier was blamed on the partition's leader

**The error says that the tier's store did not give the events.**

**Found by** an independent test of stores.

**How it showed.** While the store refused reads, `kore stream fetch` said that no leader had answered.

**Cause.** Both had the same error.

**Fix.** It is still `unavailable`, and has a text of its own in `events_missing`.

**Cost.** None.

**Test.** `a_reader_is_told_that_it_is_the_tier_which_does_not_answer`.
