//! Keeps a copy of the cluster from deleting objects while the original is stopped.
//!
//! A node deletes only while an empty object in the store names its disk and that disk's *place*. No copy
//! has the original's place, because even an image of its machine must boot. A node writes that object
//! if a peer that runs in its cluster has one, or if there are none at all. So after a reboot of every
//! machine, which nothing tells from an image, an operator confirms the cluster by deleting them.
//! The same is needed after an upgrade from a release that named no places, which a copy may rehearse first.

use std::future::ready;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use futures::StreamExt;
use kore_control::{ClusterMap, ClusterVersion, DiskId};
use kore_objects::object_store;
use kore_tier::TierRoot;
use kore_wire::NodeStatus;
use xxhash_rust::xxh3::xxh3_64;

use super::Tier;
use super::requests::SMALL_REQUEST_TIMEOUT;
use super::sign_count::SignCount;
use crate::os::{generation, machine_id};

/// An object among the places, which says that two processes have had the same one. None counts beside it.
const COPIED: &str = "copied";

/// Where a node's disk is: in which boot of which machine, and on which device in which directory. A rename
/// keeps the place.
#[derive(Debug)]
pub struct DiskPlace {
    disk: DiskId,
    hash: u64,
    pub(super) signs: SignCount,
}

impl DiskPlace {
    pub fn read(disk: DiskId, data_dir: &Path) -> Self {
        // The data directory itself may be a mount point, or outlast a copy into it.
        let events = data_dir.join("events").metadata().ok();
        let made =
            events.as_ref().and_then(|it| it.created().ok()?.duration_since(UNIX_EPOCH).ok());
        let made = made.unwrap_or_default().as_nanos() as u64;
        let (device, inode) = events.map_or((0, 0), |it| (it.dev(), it.ino()));
        let (machine, resumes) = (machine_id::read(None), generation::read().unwrap_or(0));
        let parts =
            [machine.names, machine.boot, resumes, device, inode, made].map(u64::to_le_bytes);
        let hash = xxh3_64(parts.as_flattened());
        Self { disk, hash, signs: SignCount::read(hash, data_dir) }
    }
}

/// The [marker](TierRoot::places_marker), if the cluster is old enough to need it.
pub fn places_marker(map: &ClusterMap, root: TierRoot) -> Option<object_store::path::Path> {
    (map.first_cluster_version < ClusterVersion::TIER_PLACES).then(|| root.places_marker())
}

impl Tier {
    /// Has the store name our place if that is allowed, and returns whether it does.
    pub(super) async fn confirm_place(&self, root: TierRoot) -> Option<bool> {
        let DiskPlace { disk, hash, .. } = self.place;
        let prefix = format!("{:016x}-", disk.0);
        let path = |hash: u64| root.places().join(format!("{prefix}{hash:016x}"));
        if let Some(marker) = places_marker(&self.node.view.map(), root)
            && self
                .ask("reach the store", SMALL_REQUEST_TIMEOUT, self.size_of(&marker))
                .await?
                .is_none()
        {
            // This stands for wherever the earlier release ran.
            self.probe(root).await.then_some(())?;
            self.put_marker(path(0)).await?;
            self.put_marker(marker).await?;
        }
        let listed = self.list(&root.places()).await?;
        let mut listed = Vec::from_iter(listed.into_iter().map(|(path, _)| path));
        if listed.contains(&root.places().join(COPIED)) {
            return Some(false);
        } else if listed.contains(&path(hash)) {
            return Some(true);
        }
        let is_confirmed = listed.is_empty() || self.has_confirmed_peer().await;
        if is_confirmed {
            self.probe(root).await.then_some(())?;
            self.put_marker(path(hash)).await?;
            listed.retain(|it| it.filename().is_some_and(|name| name.starts_with(&prefix)));
            self.delete(listed).await?;
        }
        Some(is_confirmed)
    }

    /// Stops every node's deletions until an operator confirms the cluster.
    pub(super) async fn note_shared_place(&self, root: TierRoot) -> Option<()> {
        self.put_marker(root.places().join(COPIED)).await.map(drop)
    }

    /// A copy may reach a node of the original, but then seldom has the same version of the map.
    async fn has_confirmed_peer(&self) -> bool {
        let (map, id) = (self.node.view.map(), self.node.id);
        let confirms = |peer: NodeStatus| {
            peer.synced_map_version == map.version
                && !peer.silent_peers.contains(&id)
                && peer.tier.is_some_and(|it| it.is_confirmed)
        };
        self.statuses_of_peers(&map).any(|it| ready(it.is_some_and(confirms))).await
    }
}
