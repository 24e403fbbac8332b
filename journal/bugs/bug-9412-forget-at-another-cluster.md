# `standby forget` at another cluster stopped the location's own

**`forget` deletes nothing unless the location is that of the cluster which answers.**

- **Found by** an independent test of the second site, on real processes.
- **How it showed.** With a stale `KORE_SERVERS` the command succeeded. One lease later, the right cluster served nothing.
- **Cause.** It deleted the store's lease, and never compared the clusters' IDs.
- **Fix.** It takes the location's cluster from the site's record, a base or a point. With none of them it refuses.
- **Test.** `a_forget_at_another_cluster_changes_nothing`.
