# A user with no rights took every subscription

**Health watches have a pool of their own, and count against their user's quotas.**

A user with no grants and a quota of five connections opened 5,000 streams of `grpc.health.v1.Health/Watch`. Every tail at that node was then refused as busy.
Each watch took one of the node's subscriptions, and counted against no quota.

A node now has 1,024 watches apart from its subscriptions. Each counts as a request and as a connection, as a tail does.

The test is `security::quotas::each_health_watch_counts_as_a_connection`. The fix costs nothing.
