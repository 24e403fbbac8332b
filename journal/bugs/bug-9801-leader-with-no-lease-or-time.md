# Bug 9801: a leader with no lease or no time kept leading

**A leader that can serve nothing hands over to a replica that can, and is given no leadership.**

**Found by** an independent test of the second site.

**How it showed.** With a standby, a node that `follow` could not reach stopped its partitions for good, and one that returned from a power cut stopped them for 45 s. So did a node that was in doubt about the time beside two that knew it.

**Cause.** Such a leader refused every request, but its eligibility knew of neither reason.

**Fix.** Both are an [incapacity](../incapacity.md). The status names a node that alone has no lease, since no group shows it any more.

**Test.** `a_node_with_no_site_lease_leaves_the_lead_to_one_that_has_it` and `a_node_that_does_not_know_the_time_leaves_the_lead_to_one_that_does`, in the simulator. The second first put the leader in a tie, as the find had. Such a tie now ends by itself, so the test keeps the time from a rebooted node.

**Cost.** When a whole site loses its lease, leaderships move once, to the nodes whose leases end last.
