//! Where peers are, if that is not where the cluster map says.
//!
//! A node that restarts at another address may be needed for the control group's majority, so it
//! must be reachable before the map can change. An entry here is only a route: each connection still
//! checks the disk and the epoch of whatever answers. See `journal/clean-stop.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use kore_control::{ClusterMap, DiskId};
use kore_model::NodeId;
use parking_lot::RwLock;

#[derive(Default)]
pub struct AddressBook {
    /// The nodes that have been found at another address than the map's.
    found: RwLock<BTreeMap<NodeId, String>>,
}

impl AddressBook {
    /// The address at which to dial a member, if it has one.
    pub fn of(&self, map: &ClusterMap, node: NodeId) -> Option<String> {
        let found = self.found.read().get(&node).cloned();
        found.or_else(|| Some(map.members.get(&node)?.address.clone())).filter(|it| !it.is_empty())
    }

    pub fn set(&self, map: &ClusterMap, node: NodeId, address: &str) {
        if map.members.get(&node).is_some_and(|member| member.address != address) {
            self.found.write().insert(node, address.into());
        } else {
            self.found.write().remove(&node);
        }
    }

    /// Every entry, with its member's disk.
    pub fn routes(&self, map: &ClusterMap) -> Vec<(DiskId, String)> {
        let route =
            |(node, address): (_, &String)| Some((map.members.get(node)?.disk, address.clone()));
        self.found.read().iter().filter_map(route).collect()
    }

    /// Forgets where a node was found, once the map has moved it.
    pub fn follow_map(&self, old: &ClusterMap, new: &ClusterMap) {
        let address = |map: &ClusterMap, node| Some(map.members.get(&node)?.address.clone());
        self.found.write().retain(|&node, _| {
            let now = address(new, node);
            now == address(old, node) || now.is_some_and(|it| it.is_empty())
        });
    }

    /// The map with the addresses that are known to be right. Without that, no client could reach a
    /// node that has moved while the control group has no majority.
    pub fn correct(&self, mut map: Arc<ClusterMap>) -> Arc<ClusterMap> {
        for (node, address) in self.found.read().iter() {
            if let Some(member) = Arc::make_mut(&mut map).members.get_mut(node) {
                member.address.clone_from(address);
            }
        }
        map
    }
}
