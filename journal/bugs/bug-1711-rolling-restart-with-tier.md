# A rolling restart that adds a tier stops at the first node

**Open: the cluster is unhealthy until every node has `--tier`.**

**Who found it.** An independent test of tiered history.

**How it showed.** `kore cluster status --wait` fails after the first restart.

**Cause.** The first node enables the tier, and each node without the flag is then a problem.

**Fix.** Not made. Enable the tier once all nodes have the flag.

**Cost.** None yet.

**Test.** `a_cluster_stays_healthy_while_a_rolling_restart_turns_the_tier_on` is expected to fail.
