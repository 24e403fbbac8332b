# A refused `standby forget` cannot be repeated

**Fixed. After a `forget LOCATION` that the cluster refused, a second run forgot nothing.**

- **Found by** a second reading of [the site lease](../site-lease.md).
- **How it showed.** It succeeded, and the cluster still needed a lease that nobody renewed.
- **Cause.** The first run had deleted the only record of the lease's ID.
- **Fix.** The location keeps the ID of every lease, and `forget` names them all.
- **Test.** `a_forget_that_the_cluster_refused_can_be_run_again`.
