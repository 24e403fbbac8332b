# A rolling restart that added a tier stopped at the first node

**The tier comes on only once every node has the flag.**

**Found by** an independent test of tiered history.

**How it showed.** `kore cluster status --wait` failed after the first restart.

**Cause.** The first node enabled the tier, and each node without the flag was then a fault.

**Fix.** A node first asks each peer that the map does not have as silent. Meanwhile the status names the nodes that lack the flag, and stays healthy.

**Cost.** A cluster in which one running node never gets the flag never gets a tier.

**Test.** `a_cluster_stays_healthy_while_a_rolling_restart_turns_the_tier_on`.
