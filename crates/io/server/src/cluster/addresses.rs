//! Where peers are, if that is not where the cluster map says.
//!
//! A node that restarts at another address may be needed for the control group's majority, so it
//! must be reachable before the map can change. An entry here is only a route: each connection still
//! checks the disk and the epoch of whatever answers. See `journal/clean-stop.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kore_control::{ClusterMap, DiskId};
use kore_model::NodeId;
use kore_wire::encode_map;
use parking_lot::{Mutex, RwLock};

#[derive(Default)]
pub struct AddressBook {
    /// The nodes that have been found at another address than the map's.
    found: RwLock<BTreeMap<NodeId, String>>,
    encoded: Mutex<Option<EncodedMap>>,
}

/// The last map that a client was sent.
struct EncodedMap {
    version: u64,
    found: BTreeMap<NodeId, String>,
    bytes: Bytes,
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

    /// The [corrected](Self::correct) map as clients get it. It is encoded once for all of them, because that
    /// takes milliseconds, and thousands ask together.
    pub fn encode(&self, map: Arc<ClusterMap>) -> Bytes {
        let (mut encoded, version) = (self.encoded.lock(), map.version);
        let found = self.found.read().clone();
        encoded.take_if(|it| it.version != version || it.found != found);
        let encode = || EncodedMap { version, found, bytes: encode_map(&self.correct(map)) };
        encoded.get_or_insert_with(encode).bytes.clone()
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

#[cfg(test)]
mod tests {
    use kore_control::{ClusterId, ClusterMember, ClusterSettings};

    use super::*;

    #[test]
    fn a_map_is_encoded_again_only_for_a_new_version_or_address() {
        let founder = ClusterMember::new(DiskId(1), "old:1", String::new());
        let mut map = Arc::new(ClusterMap::bootstrap(
            ClusterId(1),
            ClusterSettings::default(),
            vec![founder],
        ));
        let book = AddressBook::default();
        let first = book.encode(map.clone());
        assert_eq!(book.encode(map.clone()).as_ptr(), first.as_ptr());
        book.set(&map, NodeId(1), "new:1");
        let moved = book.encode(map.clone());
        assert_ne!(moved, first);
        Arc::make_mut(&mut map).version += 1;
        assert_ne!(book.encode(map), moved);
    }
}
