//! A shard's replicas, and the shard that has each of the other Raft groups.
//!
//! Each group belongs to one shard at a time. Every other shard remembers a shard that the
//! group went to, so an input that is forwarded from each to the next reaches it.

use kore_model::RaftGroupId;

use super::raft_group_replica::RaftGroupReplica;
use crate::WorkerId;

/// A shard's replicas by Raft group, with the list of those that have work to do.
#[derive(Default)]
pub(super) struct ReplicaTable {
    /// The slot of each Raft group, indexed by its ID.
    slots: Vec<RaftGroupSlot>,
    replicas: Vec<Box<RaftGroupReplica>>,
    /// The Raft groups that have been marked as ready in this iteration.
    ready: Vec<RaftGroupId>,
    /// Those that must be processed again when the round ends. Some are listed more than once.
    deferred: Vec<RaftGroupId>,
}

/// Where a Raft group is, as far as one shard knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RaftGroupSlot {
    /// The Raft group belongs to this shard, and its replica has this index in `replicas`.
    Present(u32),
    /// The Raft group belongs to this shard, but the node has no replica of it.
    Vacant,
    /// The Raft group belongs to that shard, or did when we last knew.
    Elsewhere(WorkerId),
}

impl ReplicaTable {
    pub fn new(partitions: u32, worker: WorkerId, shards: usize) -> Self {
        let slot = |id| match WorkerId::of(RaftGroupId(id).into(), shards) {
            owner if owner == worker => RaftGroupSlot::Vacant,
            owner => RaftGroupSlot::Elsewhere(owner),
        };
        Self { slots: (0..partitions).map(slot).collect(), ..Self::default() }
    }

    pub fn slot(&self, id: RaftGroupId) -> RaftGroupSlot {
        self.slots.get(id.0 as usize).copied().unwrap_or(RaftGroupSlot::Vacant)
    }

    pub fn get(&self, id: RaftGroupId) -> Option<&RaftGroupReplica> {
        let RaftGroupSlot::Present(at) = self.slot(id) else { return None };
        Some(&self.replicas[at as usize])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &RaftGroupReplica> {
        self.replicas.iter().map(|replica| &**replica)
    }

    /// The replicas that have not [departed](super::departure).
    pub fn placed(&self) -> impl Iterator<Item = &RaftGroupReplica> {
        self.iter().filter(|it| it.departure.is_none())
    }

    pub fn get_placed(&self, id: RaftGroupId) -> Option<&RaftGroupReplica> {
        self.get(id).filter(|it| it.departure.is_none())
    }

    pub fn mark_placed_ready(&mut self, id: RaftGroupId) -> Option<&mut RaftGroupReplica> {
        self.mark_ready(id).filter(|it| it.departure.is_none())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut RaftGroupReplica> {
        self.replicas.iter_mut().map(|replica| &mut **replica)
    }

    pub fn insert(&mut self, replica: Box<RaftGroupReplica>) {
        let id = replica.id();
        assert!(self.get(id).is_none(), "partition {id} has two replicas on one shard");
        self.slots[id.0 as usize] = RaftGroupSlot::Present(self.replicas.len() as u32);
        self.replicas.push(replica);
        self.mark_ready(id);
    }

    /// Takes the Raft group's replica out, if there is one, and leaves `new_slot` in its place.
    pub fn remove(
        &mut self,
        id: RaftGroupId,
        new_slot: RaftGroupSlot,
    ) -> Option<Box<RaftGroupReplica>> {
        let RaftGroupSlot::Present(at) =
            std::mem::replace(&mut self.slots[id.0 as usize], new_slot)
        else {
            return None;
        };
        let mut replica = self.replicas.swap_remove(at as usize);
        if let Some(moved) = self.replicas.get(at as usize) {
            self.slots[moved.id().0 as usize] = RaftGroupSlot::Present(at);
        }
        replica.is_ready = false;
        Some(replica)
    }

    /// Returns the Raft group's replica, and marks it to be processed at the end of the iteration.
    pub fn mark_ready(&mut self, id: RaftGroupId) -> Option<&mut RaftGroupReplica> {
        let RaftGroupSlot::Present(at) = self.slot(id) else { return None };
        let replica = &mut self.replicas[at as usize];
        if !std::mem::replace(&mut replica.is_ready, true) {
            self.ready.push(id);
        }
        Some(replica)
    }

    /// Visits the Raft group's replica, if there is one, and marks it as ready if `visit` returns
    /// true.
    #[inline(always)]
    pub fn visit(&mut self, id: RaftGroupId, visit: impl FnOnce(&mut RaftGroupReplica) -> bool) {
        let RaftGroupSlot::Present(at) = self.slot(id) else { return };
        let replica = &mut self.replicas[at as usize];
        if visit(replica) && !std::mem::replace(&mut replica.is_ready, true) {
            self.ready.push(id);
        }
    }

    /// Visits every replica, and marks as ready each one for which `visit` returns true.
    pub fn visit_all(&mut self, mut visit: impl FnMut(&mut RaftGroupReplica) -> bool) {
        for replica in &mut self.replicas {
            if visit(replica) && !std::mem::replace(&mut replica.is_ready, true) {
                self.ready.push(replica.id());
            }
        }
    }

    /// Processes each replica that is ready and, at the end of a round, each that has waited for that.
    pub fn process_ready(
        &mut self,
        is_mid_round: bool,
        mut process_ready: impl FnMut(&mut RaftGroupReplica),
    ) {
        while !is_mid_round && let Some(id) = self.deferred.pop() {
            self.mark_ready(id);
        }
        for id in self.ready.drain(..) {
            let RaftGroupSlot::Present(at) = self.slots[id.0 as usize] else { continue };
            let replica = &mut self.replicas[at as usize];
            replica.is_ready = false;
            process_ready(replica);
            if is_mid_round && replica.awaits_round_end() {
                self.deferred.push(id);
            }
        }
    }
}
