//! Bounds the bytes of the batches that all of a shard's leaders are coordinating.
//!
//! Each partition has a bound of its own, but a node may lead hundreds. Once the shard's budget is
//! used up, each partition is limited to an equal share of it. So a partition whose batches are
//! stuck cannot block the others, and the total stays within twice the budget.

use super::partition_replica::PartitionReplica;
use super::replica_table::ReplicaTable;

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
        replica: &PartitionReplica,
        bytes: usize,
        replicas: &ReplicaTable,
        budget: usize,
    ) -> bool {
        let Some(held) = replica.bytes_in_flight() else { return true };
        if self.estimate >= budget {
            let all = replicas.iter().filter_map(PartitionReplica::bytes_in_flight);
            (self.leaders, self.estimate) =
                all.fold((0, 0), |(leaders, total), bytes| (leaders + 1, total + bytes));
        }
        let has_room = self.estimate < budget || held + bytes <= budget / self.leaders.max(1);
        if has_room {
            self.estimate += bytes;
        }
        has_room
    }
}
