//! Keeps the keys of removed nodes in the identity file. A starting node asks its seeds before it has
//! read its log, and a removed seed could otherwise tell it to stop.

use std::sync::Arc;

use kore_control::NodeKeys;
use kore_storage::Disk;
use tracing::{info, warn};

use super::identity::Identity;
use crate::shared::node::Node;

/// Runs for ever. A write that fails, as on a full disk, is tried again with the next map.
pub async fn keep_saved(node: Arc<Node>, disk: Arc<dyn Disk>, mut saved: NodeKeys) {
    let mut map = node.view.map();
    loop {
        let mut keys = saved.clone();
        if keys.add_revoked(&map.node_keys) {
            let disk = disk.clone();
            let save = move || {
                Identity::update(&*disk, |it| it.revoked_keys = keys.clone()).map(|()| keys)
            };
            match tokio::task::spawn_blocking(save).await.expect("a panic ends the process") {
                Ok(keys) => {
                    info!("saved the revoked keys of former nodes");
                    saved = keys;
                }
                Err(error) => warn!(%error, "cannot save the revoked keys of former nodes"),
            }
        }
        map = node.view.map_after(map.version).await;
    }
}
