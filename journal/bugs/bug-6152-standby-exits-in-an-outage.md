# A standby exits in an outage of the store

**Fixed. `standby run` exited if the store went away before it had loaded a base.**

- **Found by** a second reading of [the site lease](../site-lease.md).
- **How it showed.** It could not start again without the store, so nobody renewed the first site's lease.
- **Cause.** Only the loop that follows restore points outlasted the store's failures.
- **Fix.** A run that has failed goes on renewing until the store is back.
- **Test.** `a_standby_that_loses_the_store_before_it_has_a_copy_ends_only_once_that_is_back`.
