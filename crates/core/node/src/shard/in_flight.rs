//! Bounds the bytes of the batches that all of a shard's leaders are coordinating.
//!
//! Each Raft group has a bound of its own, but a node may lead hundreds. Once the shard's budget is
//! used up, each group is limited to an equal share of it, and each partition is still sure of its part
//! of that share. So a partition whose batches are stuck cannot block the others, and the total stays
//! within twice the budget, or three times if partitions share groups.
//!
//! Stuck batches must not block their own home's other batches either (rule 12). One that needs an
//! overdue group is admitted only to the first half of the budget, and once the budget is used
//! up, those that were admitted earlier are shed.

use kore_commit::BatchPlan;

use super::raft_group_replica::RaftGroupReplica;
use super::replica_table::ReplicaTable;
use crate::context::Context;

/// Admits batches against [`crate::NodeConfig::queued_bytes`].
#[derive(Debug, Default)]
pub(super) struct InFlightBudget {
    /// An upper bound on the bytes in flight: the last exact total, plus all that was admitted
    /// since. It saves most batches a recount.
    estimate: usize,
    leaders: usize,
}

impl InFlightBudget {
    pub fn admit(
        &mut self,
        replica: &RaftGroupReplica,
        plan: &BatchPlan,
        replicas: &ReplicaTable,
        budget: usize,
    ) -> bool {
        let Some(held) = replica.bytes_in_flight() else { return true };
        let bytes = plan.bytes();
        let has_room = if replica.would_be_stuck(plan) {
            self.is_below(budget / 2, replicas)
        } else {
            self.is_below(budget, replicas) || {
                let (share, state) = (budget / self.leaders.max(1), &replica.applier.state);
                let partitions = state.layout().partitions_per_group();
                let own = replica.bytes_in_flight_for(plan.home_partition());
                held + bytes <= share
                    || partitions > 1
                        && plan.home() == state.id()
                        && own + bytes <= share / partitions
            }
        };
        if has_room {
            self.estimate += bytes;
        }
        has_room
    }

    /// If the budget is used up, leaves stuck batches only half of it.
    pub fn tick(&mut self, replicas: &mut ReplicaTable, cx: &mut Context) {
        let budget = cx.state.config.queued_bytes;
        if !self.is_below(budget, replicas) {
            let room = budget / 2 / self.leaders.max(1);
            replicas.visit_all(|replica| replica.shed_stuck(room, cx));
        }
    }

    fn is_below(&mut self, bytes: usize, replicas: &ReplicaTable) -> bool {
        if self.estimate >= bytes {
            let all = replicas.iter().filter_map(RaftGroupReplica::bytes_in_flight);
            (self.leaders, self.estimate) =
                all.fold((0, 0), |(leaders, total), bytes| (leaders + 1, total + bytes));
        }
        self.estimate < bytes
    }
}
