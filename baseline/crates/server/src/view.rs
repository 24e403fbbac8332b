//! What the workers have told the rest of the node: the newest map, and who leads what.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use kore_control::{ClusterMap, GroupId};
use kore_model::NodeId;
use kore_wire::Leadership;
use parking_lot::RwLock;
use tokio::sync::Notify;

pub struct View {
    map: ArcSwap<ClusterMap>,
    map_changed: Notify,
    leaders: RwLock<BTreeMap<GroupId, Leadership>>,
}

impl View {
    pub fn new(map: ClusterMap) -> Self {
        let (map_changed, leaders) = Default::default();
        Self { map: ArcSwap::from_pointee(map), map_changed, leaders }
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

    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.leaders.read().get(&group)?.leader
    }

    pub fn leaders(&self) -> Vec<Leadership> {
        self.leaders.read().values().copied().collect()
    }

    pub fn set_leader(&self, leadership: Leadership) {
        self.leaders.write().insert(leadership.group, leadership);
    }
}
