# Bug 9509: one broken link hid a working broker

**A silent node is listed as a broker while it leads any partition.**

- **Found by** an independent test of Kafka's clients.
- **How it showed.** A node lost only its link to the control group's leader. Lists had 5 of 12 groups and no error, and franz-go's consumers never started.
- **Cause.** Metadata and DescribeCluster left a silent node out, unless it led a topic that was asked for. FindCoordinator still named it.
- **Fix.** Both look up the leaders of the Raft groups that have a replica on a silent node. A large cluster looks at about 64 groups that such nodes are meant to lead, so it can miss a node that leads only others.
- **Cost.** While a node is silent, those requests may ask other nodes, twice a second at most.
- **Tests.** `a_leader_that_the_control_group_cannot_hear_is_listed_as_a_broker`.
