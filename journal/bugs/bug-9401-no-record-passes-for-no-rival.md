# Two locations were both promoted, if a node was down at the set-up

**A location is promoted only if its lease or its fence is known to be the first, or on an operator's word.**

- **Found by** an independent test of the second site, on real processes.
- **How it showed.** A second standby was set up beside a down node. After the site was lost, `--site-is-stopped` promoted it beside the first, and both committed one claim.
- **Cause.** The rival was stored only once every node had the lease, and `promote` took no record for no rival. A location with no lease had the same gap.
- **Fix.** `follow` stores the site's record whenever it changes. With no such record and no final restore point, `promote` needs `--no-other-promoted`. Storing the rival in each point was rejected: the newest point may be older than the other location's lease.
- **Test.** `a_standby_that_is_set_up_beside_a_down_node_renews_and_knows_its_rival` and `a_lost_sites_promotion_refuses_if_the_site_has_never_taken_a_lease`.
- **Cost.** `--site-is-stopped` needs a second flag at a location whose lease the site never took.
