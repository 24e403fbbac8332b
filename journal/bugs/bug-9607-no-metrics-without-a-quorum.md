# Bug 9607: a secured cluster that lost its quorum raised the wrong alert

**A node that is out of touch still gives its monitor two gauges.**

**Found by** an independent test that ran Kore as a payments network would.

**How it showed.** KoreQuorumLost never fired. KoreClusterDown did, whose runbook blames the scrape job.

**Cause.** After 15 s without the control group a node serves no user, and so no scrape.

**Fix.** A token that had `read:cluster` in the node's last map gets `kore_ready` and `kore_raft_groups`. Serving all metrics was rejected: a revoked token would see the groups' names and lags for longer than the promised 15 s.

**Test.** `a_node_without_a_quorum_tells_its_monitor_so_and_nothing_else`.
