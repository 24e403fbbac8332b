# After a failover, a dead member outlived its session

**A session counts from the start of the coordinator's term, even if the groups are loaded later.**

**Who found it.** An independent test of changes of membership.

**How it showed.** A group's last member died, and its coordinator's node restarted. 40 s later the group was still stable, and a reset was refused.

**Cause.** A coordinator loads its groups at the first request, and began every session afresh then.

**Fix.** No request before the load means no heartbeat, so that time counts as each member's silence. After an unload in the same term, it counts from the unload. Loading at each election was the other option, but it would cost every Raft group a write and a timer, in clusters that have no consumer.

**Test.** `a_dead_members_session_runs_from_the_start_of_its_coordinators_term`, in `crates/tools/cli/tests/cluster/stalled_groups.rs`.
