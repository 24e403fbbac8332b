//! A node's part in an upgrade: it reports the cluster versions that it can follow, and marks its
//! data directory with the cluster's target. [`kore_control::ClusterVersion`] has the rules.
//!
//! The mark is synced before it is reported, because the report lets other nodes send us what an
//! older release cannot read.

use std::sync::Arc;

use kore_control::{ClusterVersion, MetadataChange, MetadataProposal, NodeVersions};
use kore_storage::{Disk, EventStore};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use super::identity::Identity;
use super::joining::{Backoff, propose};
use crate::shared::node::Node;

/// Gives new event segments a salt, if the directory's mark keeps out the releases that would take
/// them for damaged.
pub fn choose_salt(events: &EventStore, mark: ClusterVersion) {
    events.set_salt((mark >= ClusterVersion::SALTED_SEGMENTS).then(rand::random));
}

/// Keeps the mark and the node's entry in the map right, for ever. A late report from an earlier
/// process may undo ours.
pub async fn follow(node: Arc<Node>, disk: Arc<dyn Disk>, mut versions: NodeVersions) {
    let mut backoff = Backoff::default();
    loop {
        let map = node.view.map();
        let target = map.target_cluster_version;
        assert!(target <= versions.max, "a node stops before it installs such a map");
        if versions.min < target {
            let disk = disk.clone();
            let marking = spawn_blocking(move || Identity::mark(&*disk, target));
            match marking.await.expect("a panic ends the process") {
                Ok(()) => {
                    info!(version = %target, "marked the data directory with the cluster version");
                    versions.min = target;
                    choose_salt(&node.events, target);
                    continue;
                }
                // The disk may be full. The node can serve on at the old version.
                Err(error) => warn!(%error, "cannot mark the data directory for the upgrade"),
            }
        } else if map.members[&node.id].versions == versions {
            node.view.map_after(map.version).await;
            continue;
        } else {
            let change = MetadataChange::ReportVersions { node: node.id, versions };
            propose(&node.security, &map, MetadataProposal { token: rand::random(), change }).await;
        }
        sleep(backoff.next(map.ring.len())).await;
    }
}
