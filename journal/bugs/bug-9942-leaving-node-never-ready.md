# `kore cluster upgrade` failed during a drain, though it had worked

**A leaving replica needs no leader for its node to be ready.**

- **Found by:** an independent test of moves. 0.3.0 has it too.
- **How it showed:** The command repeated "node 1 has yet to serve", and exited with 1. A draining node that restarted failed `/readyz` until its move had ended.
- **Cause:** A replica that has lost its vote stays while its old events are copied. It is sent no entries, so it learns of no leader.
- **Fix:** Readiness and `kore_raft_groups{state="leaderless"}` pass over such replicas.
- **Test:** `a_node_that_restarts_with_leaving_replicas_is_ready`.
