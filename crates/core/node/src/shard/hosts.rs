//! Which partitions a shard answers for, and its hosts of those that the node holds.
//!
//! Each partition belongs to one shard at a time. The others remember a shard that it went to, so
//! whatever is passed on from one to the next gets there.

use kore_model::PartitionId;

use super::host::Host;
use crate::WorkerId;

#[derive(Default)]
pub(super) struct Hosts {
    /// By partition.
    places: Vec<Place>,
    #[expect(clippy::vec_box, reason = "they are large, and move between shards")]
    hosts: Vec<Box<Host>>,
    /// Those that this turn has touched.
    stirred: Vec<PartitionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    /// Ours, with this place among the hosts.
    Hosted(u32),
    /// Ours, but the node has no replica.
    Vacant,
    Elsewhere(WorkerId),
}

impl Hosts {
    pub fn new(partitions: u32, worker: WorkerId, shards: usize) -> Self {
        let place = |id| match WorkerId::of(PartitionId(id).into(), shards) {
            owner if owner == worker => Place::Vacant,
            owner => Place::Elsewhere(owner),
        };
        Self { places: (0..partitions).map(place).collect(), ..Self::default() }
    }

    pub fn place(&self, id: PartitionId) -> Place {
        self.places.get(id.0 as usize).copied().unwrap_or(Place::Vacant)
    }

    pub fn get(&self, id: PartitionId) -> Option<&Host> {
        let Place::Hosted(at) = self.place(id) else { return None };
        Some(&self.hosts[at as usize])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Host> {
        self.hosts.iter().map(|host| &**host)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Host> {
        self.hosts.iter_mut().map(|host| &mut **host)
    }

    pub fn insert(&mut self, host: Box<Host>) {
        let id = host.id();
        self.places[id.0 as usize] = Place::Hosted(self.hosts.len() as u32);
        self.hosts.push(host);
        self.stir(id);
    }

    /// `then` is what has become of the partition.
    pub fn remove(&mut self, id: PartitionId, then: Place) -> Option<Box<Host>> {
        let Place::Hosted(at) = std::mem::replace(&mut self.places[id.0 as usize], then) else {
            return None;
        };
        let mut host = self.hosts.swap_remove(at as usize);
        if let Some(moved) = self.hosts.get(at as usize) {
            self.places[moved.id().0 as usize] = Place::Hosted(at);
        }
        host.stirred = false;
        Some(host)
    }

    /// The host, which will be settled at the end of the turn.
    pub fn stir(&mut self, id: PartitionId) -> Option<&mut Host> {
        let Place::Hosted(at) = self.place(id) else { return None };
        let host = &mut self.hosts[at as usize];
        if !std::mem::replace(&mut host.stirred, true) {
            self.stirred.push(id);
        }
        Some(host)
    }

    /// Stirs each host for which `visit` returns true.
    pub fn visit_all(&mut self, mut visit: impl FnMut(&mut Host) -> bool) {
        for host in &mut self.hosts {
            if visit(host) && !std::mem::replace(&mut host.stirred, true) {
                self.stirred.push(host.id());
            }
        }
    }

    /// Each stirred host that `is_due`. The others stay stirred.
    pub fn settle(&mut self, is_due: fn(&Host) -> bool, mut settle: impl FnMut(&mut Host)) {
        self.stirred.retain(|id| {
            let Place::Hosted(at) = self.places[id.0 as usize] else { return false };
            let host = &mut self.hosts[at as usize];
            if is_due(host) {
                host.stirred = false;
                settle(host);
            }
            host.stirred
        });
    }
}
