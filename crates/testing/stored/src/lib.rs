//! Data that earlier releases wrote, which every later release must open whole. See `README.md`.
//!
//! A *fixture* is an archive of three data directories, a backup, and what the release that wrote
//! them reported of their [`Contents`].
//!
//! - Both releases are asked through their own `kore` command, and through Kafka's protocol.
//! - No check depends on the date, the machine or the nodes' addresses.

mod brief;
mod changed_racks;
mod contents;
mod history;
mod in_doubt;
mod kafka;
mod near_limits;
mod report;
mod shell;
mod standby;
mod transfers;

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use kore_local::Cluster;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::brief::Brief;
pub use self::changed_racks::ChangedRacks;
pub use self::contents::Contents;
pub use self::history::Recipe;
pub use self::in_doubt::InDoubt;
pub use self::near_limits::NearLimits;
pub use self::shell::Shell;
pub use self::standby::StoredStandby;

pub const NODES: usize = 3;
pub const PARTITIONS: u32 = 3;
/// A stream from which a tombstone was purged before its compaction was turned off.
pub const ONCE_COMPACTED: &str = "once-compacted";
/// The backups' location, within a cluster's directory.
pub const BACKUPS: &str = "backups";
/// The same for the tier's store.
pub const TIER: &str = "tier";
/// The same for a standby's directory.
pub const STANDBY: &str = "standby";
const INDEX: &str = "fixture.json";

/// What an archive holds.
#[derive(Serialize, Deserialize)]
pub struct Fixture {
    pub directories: Contents,
    /// The name of an incremental backup, which was taken earlier.
    pub backup_name: String,
    pub backup: Contents,
}

/// Puts an archive's data directories where these nodes will find them, and its backups beside them.
/// Returns its index, which is a [`Fixture`] or a [`Brief`].
pub fn unpack<T: DeserializeOwned>(archive: &Path, nodes: &Cluster) -> Result<T> {
    tar::Archive::new(zstd::Decoder::new(File::open(archive)?)?).unpack(nodes.dir())?;
    for node in 0..nodes.nodes() {
        fs::rename(nodes.dir().join(directory_name(node)), nodes.data_dir(node))?;
    }
    Ok(serde_json::from_slice(&fs::read(nodes.dir().join(INDEX))?)?)
}

fn pack(index: &impl Serialize, nodes: &Cluster, archive: &Path) -> Result<()> {
    let mut encoder = zstd::Encoder::new(File::create(archive)?, 19)?;
    // The three replicas are nearly the same, and the window spans them.
    encoder.window_log(27)?;
    encoder.long_distance_matching(true)?;
    let mut tar = tar::Builder::new(encoder);
    // This leaves out the files' owners and times.
    tar.mode(tar::HeaderMode::Deterministic);
    tar.sparse(false);
    fs::write(nodes.dir().join(INDEX), serde_json::to_vec_pretty(index)?)?;
    tar.append_path_with_name(nodes.dir().join(INDEX), INDEX)?;
    for store in [BACKUPS, TIER, STANDBY].into_iter().filter(|it| nodes.dir().join(it).exists()) {
        tar.append_dir_all(store, nodes.dir().join(store))?;
    }
    for node in 0..nodes.nodes() {
        tar.append_dir_all(directory_name(node), nodes.data_dir(node))?;
    }
    tar.into_inner()?.finish()?;
    Ok(())
}

fn directory_name(node: usize) -> String {
    format!("directory-{node}")
}
