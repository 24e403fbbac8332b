//! Which partitions a shard answers for, and its hosts of those that the node holds.
//!
//! Each partition belongs to one shard at a time. The others remember a shard that it went to, so
//! whatever is passed on from one to the next gets there.

use kore_model::PartitionId;

use super::partition_replica::PartitionReplica;
use crate::WorkerId;

#[derive(Default)]
pub(super) struct ReplicaTable {
    /// By partition.
    slots: Vec<PartitionSlot>,
    #[expect(clippy::vec_box, reason = "they are large, and move between shards")]
    replicas: Vec<Box<PartitionReplica>>,
    /// Those that this turn has touched.
    ready: Vec<PartitionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PartitionSlot {
    /// Ours, with this place among the hosts.
    Present(u32),
    /// Ours, but the node has no replica.
    Vacant,
    Elsewhere(WorkerId),
}

impl ReplicaTable {
    pub fn new(partitions: u32, worker: WorkerId, shards: usize) -> Self {
        let slot = |id| match WorkerId::of(PartitionId(id).into(), shards) {
            owner if owner == worker => PartitionSlot::Vacant,
            owner => PartitionSlot::Elsewhere(owner),
        };
        Self { slots: (0..partitions).map(slot).collect(), ..Self::default() }
    }

    pub fn slot(&self, id: PartitionId) -> PartitionSlot {
        self.slots.get(id.0 as usize).copied().unwrap_or(PartitionSlot::Vacant)
    }

    pub fn get(&self, id: PartitionId) -> Option<&PartitionReplica> {
        let PartitionSlot::Present(at) = self.slot(id) else { return None };
        Some(&self.replicas[at as usize])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &PartitionReplica> {
        self.replicas.iter().map(|replica| &**replica)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut PartitionReplica> {
        self.replicas.iter_mut().map(|replica| &mut **replica)
    }

    pub fn insert(&mut self, replica: Box<PartitionReplica>) {
        let id = replica.id();
        self.slots[id.0 as usize] = PartitionSlot::Present(self.replicas.len() as u32);
        self.replicas.push(replica);
        self.mark_ready(id);
    }

    /// `new_slot` is what has become of the partition.
    pub fn remove(
        &mut self,
        id: PartitionId,
        new_slot: PartitionSlot,
    ) -> Option<Box<PartitionReplica>> {
        let PartitionSlot::Present(at) =
            std::mem::replace(&mut self.slots[id.0 as usize], new_slot)
        else {
            return None;
        };
        let mut replica = self.replicas.swap_remove(at as usize);
        if let Some(moved) = self.replicas.get(at as usize) {
            self.slots[moved.id().0 as usize] = PartitionSlot::Present(at);
        }
        replica.is_ready = false;
        Some(replica)
    }

    /// The host, which will be settled at the end of the turn.
    pub fn mark_ready(&mut self, id: PartitionId) -> Option<&mut PartitionReplica> {
        let PartitionSlot::Present(at) = self.slot(id) else { return None };
        let replica = &mut self.replicas[at as usize];
        if !std::mem::replace(&mut replica.is_ready, true) {
            self.ready.push(id);
        }
        Some(replica)
    }

    /// Stirs each host for which `visit` returns true.
    pub fn visit_all(&mut self, mut visit: impl FnMut(&mut PartitionReplica) -> bool) {
        for replica in &mut self.replicas {
            if visit(replica) && !std::mem::replace(&mut replica.is_ready, true) {
                self.ready.push(replica.id());
            }
        }
    }

    /// Each stirred host that `is_selected`. The others stay stirred.
    pub fn process_ready(
        &mut self,
        is_selected: fn(&PartitionReplica) -> bool,
        mut process_ready: impl FnMut(&mut PartitionReplica),
    ) {
        self.ready.retain(|id| {
            let PartitionSlot::Present(at) = self.slots[id.0 as usize] else { return false };
            let replica = &mut self.replicas[at as usize];
            if is_selected(replica) {
                replica.is_ready = false;
                process_ready(replica);
            }
            replica.is_ready
        });
    }
}
