# A standby that restarted while the store was away stopped the first site

**A machine keeps its right to renew in its directories and in memory, and clears both before it says that it has stopped.**

- **Found by** a review of the known limits.
- **How it showed.** `standby run` failed until the store was back, and the lease ended meanwhile.
- **Cause.** Only the store had the seat and the site's addresses.
- **Fix.** The rule above. It counts only if all copies are the same. The directory alone could go back to an old copy, and memory alone would miss a process in another container. Either would renew through a promotion.
- **Test.** `a_standby_that_restarts_while_the_store_is_away_renews_unless_it_had_stopped` and `an_outdated_copy_brings_back_no_right_to_renew`.
- **Cost.** A machine that reboots in the outage still waits for the store, since it cannot tell its disk from an old copy.
