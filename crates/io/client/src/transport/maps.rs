//! Shares one copy of each cluster map among all the clients in a process.
//!
//! Every call reads the map, so one copy stays in the CPU's cache. Two maps with the same cluster
//! and version are equal.

use std::sync::{Arc, Weak};

use kore_control::ClusterMap;
use kore_wire::ClusterDescription;
use parking_lot::Mutex;

static IN_USE: Mutex<Vec<Weak<ClusterMap>>> = Mutex::new(Vec::new());

/// Replaces the description's map with an equal one, if another client already has it.
pub fn share(mut description: ClusterDescription) -> ClusterDescription {
    if let Some(map) = &mut description.map {
        let mut in_use = IN_USE.lock();
        in_use.retain(|known| known.strong_count() > 0);
        let is_equal =
            |it: &Arc<ClusterMap>| (it.cluster, it.version) == (map.cluster, map.version);
        match in_use.iter().filter_map(Weak::upgrade).find(is_equal) {
            Some(known) => *map = known,
            None => in_use.push(Arc::downgrade(map)),
        }
    }
    description
}
