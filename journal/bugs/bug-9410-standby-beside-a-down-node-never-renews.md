# A standby that was set up beside a down node never renewed

**`follow` stores the site's addresses before its first grant.**

- **Found by** an independent test of the second site, on real processes.
- **How it showed.** The running nodes took the lease, and an outage of the store alone then stopped them.
- **Cause.** The standby learned the addresses from the record that needs every node.
- **Fix.** The store has a second record, `site`, and the standby remembers the last that it read.
- **Test.** `a_standby_that_is_set_up_beside_a_down_node_renews_and_knows_its_rival`.
