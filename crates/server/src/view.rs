//! What the workers have told the rest of the node: the newest map, who leads what, and the
//! time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use arc_swap::{ArcSwap, Guard};
use kore_control::{ClusterMap, GroupId};
use kore_model::{NodeId, Timestamp};
use kore_wire::Leadership;
use parking_lot::RwLock;
use tokio::sync::Notify;

pub struct View {
    map: ArcSwap<ClusterMap>,
    map_changed: Notify,
    leaders: RwLock<BTreeMap<GroupId, Leadership>>,
    changes: AtomicU64,
    time: AtomicU64,
}

impl View {
    pub fn new(map: ClusterMap) -> Self {
        let (map_changed, leaders, changes, time) = Default::default();
        Self { map: ArcSwap::from_pointee(map), map_changed, leaders, changes, time }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.load_full()
    }

    /// For the hot path, where threads must not fight over a reference count.
    pub fn glance(&self) -> Guard<Arc<ClusterMap>> {
        self.map.load()
    }

    pub fn set_map(&self, map: Arc<ClusterMap>) {
        self.map.rcu(|old| if map.version > old.version { map.clone() } else { old.clone() });
        self.changes.fetch_add(1, Release);
        self.map_changed.notify_waiters();
    }

    pub async fn map_after(&self, version: u64) -> Arc<ClusterMap> {
        loop {
            let changed = self.map_changed.notified();
            let map = self.map();
            if map.version > version {
                return map;
            }
            changed.await;
        }
    }

    /// A time that has surely come, whatever this node's own clock says.
    pub fn time(&self) -> Timestamp {
        Timestamp(self.time.load(Relaxed))
    }

    pub fn set_time(&self, time: Timestamp) {
        self.time.store(time.0, Relaxed);
    }

    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.leaders.read().get(&group)?.leader
    }

    pub fn leadership(&self, group: GroupId) -> Option<Leadership> {
        self.leaders.read().get(&group).copied()
    }

    pub fn leaders(&self) -> Vec<Leadership> {
        self.leaders.read().values().copied().collect()
    }

    pub fn set_leader(&self, leadership: Leadership) {
        self.leaders.write().insert(leadership.group, leadership);
        self.changes.fetch_add(1, Release);
    }

    /// It rises after each change to the map or to a leader.
    pub fn changes(&self) -> u64 {
        self.changes.load(Acquire)
    }
}
