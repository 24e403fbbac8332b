# After a bare `standby forget`, `promote` waited out a lease that nobody needed

**A standby's machine that finds a node with no need of the lease says so in the store, and `promote` reads that up to its decision.**

- **Found by** a test of the known limits, on real processes.
- **How it showed.** `follow` stayed down after the `forget`. The standby returned, `promote --site-is-lost` succeeded, and both sites committed.
- **Cause.** Only `follow` corrected the record that every node obeys the lease.
- **Fix.** Each round of renewals asks each node, even after a request. Having the standby restore the lease was rejected: `forget` is for a site whose standby has a machine down, and the others would stop it again at once.
- **Test.** `no_promotion_waits_out_a_lease_that_the_site_has_forgotten`.
- **Cost.** One more request to each node in each round. A site that no machine of the standby reaches again cannot tell anybody.
