//! Stops all deleting once a disk of the cluster has run in two places, until an operator confirms.
//!
//! A copy of the disks may run while the original is stopped, and then finds no sign of it. Nothing
//! tells such a copy from disks that have moved. So each node leaves an empty object that names its
//! disk and the disk's *place*, and deletes only while no disk has two. The operator confirms a move by
//! deleting those objects, and the nodes that run then write theirs again.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use kore_control::DiskId;
use kore_tier::TierRoot;
use xxhash_rust::xxh3::xxh3_64;

use super::Tier;
use crate::os::machine_id;

/// Where a node's disk is: on which machine, and in which of its directories. A rename keeps the place.
#[derive(Clone, Copy, Debug)]
pub struct DiskPlace {
    disk: DiskId,
    hash: u64,
    /// Whether the disk itself says that it last ran on another machine.
    has_moved: bool,
}

impl DiskPlace {
    pub fn read(disk: DiskId, data_dir: &Path, has_moved: bool) -> Self {
        // The data directory itself may be a mount point, or outlast a copy into it.
        let events = data_dir.join("events").metadata().ok();
        let made =
            events.as_ref().and_then(|it| it.created().ok()?.duration_since(UNIX_EPOCH).ok());
        let (inode, made) = (events.map_or(0, |it| it.ino()), made.unwrap_or_default().as_nanos());
        let parts = [machine_id::read(None).names, inode, made as u64].map(u64::to_le_bytes);
        Self { disk, hash: xxh3_64(parts.as_flattened()), has_moved }
    }
}

impl Tier {
    /// Makes sure that the store names our place. Returns whether it names two for any disk.
    ///
    /// An earlier release named no place. So at the `is_first` look, a disk that has moved since it ran
    /// such a one names its earlier place too.
    pub(super) async fn has_moved_disk(&self, root: TierRoot, is_first: bool) -> Option<bool> {
        let DiskPlace { disk, hash, has_moved } = self.place;
        let path = |hash: u64| root.places().join(format!("{:016x}-{hash:016x}", disk.0));
        let mut listed = self.list(&root.places()).await?;
        if !listed.iter().any(|(it, _)| *it == path(hash)) {
            self.probe(root).await.then_some(())?;
            if is_first && has_moved {
                self.put_marker(path(0)).await?;
            }
            self.put_marker(path(hash)).await?;
            listed = self.list(&root.places()).await?;
        }
        let mut disks = BTreeSet::new();
        let mut names = listed.iter().filter_map(|(it, _)| it.filename()?.split_once('-'));
        let has_two = names.any(|(disk, _)| !disks.insert(disk));
        listed.iter().any(|(it, _)| *it == path(hash)).then_some(has_two)
    }
}
