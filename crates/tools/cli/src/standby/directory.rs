//! A standby's claim on a data directory. It begins again by emptying that, so it must be sure that
//! all in there is its own: it claims only an empty one, and the claim names the cluster that it makes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use kore_backup::ChosenCut;
use kore_control::ClusterId;
use kore_server::formats::Identity;
use kore_storage::{RealDisk, identity};
use serde::{Deserialize, Serialize};

use crate::failure::{Failure, Kind};
use crate::new_cluster::{data_in, require_only};

const CLAIM: &str = "standby";
/// A random text, by which the store tells this directory from any other of the same node.
const TOKEN: &str = "standby-token";
/// See [`super::memory`].
pub const RENEWALS: &str = "standby-renewals";
/// What `standby run` printed at the promotion. It stays for good.
const PROMOTED: &str = "promoted";
/// The files that outlast a copy.
const KEPT: [&str; 3] = [RENEWALS, TOKEN, CLAIM];
/// All that a standby writes before the identity. A directory that has one may have served.
const WRITTEN: [&str; 8] =
    [CLAIM, TOKEN, RENEWALS, "checkpoints", "events", "secured", "synced", "wal"];

/// A finished `standby run`.
#[derive(Serialize, Deserialize)]
pub struct PromotionRecord {
    /// The flags that decide which cluster it makes.
    pub flags: String,
    pub cluster: ClusterId,
    pub cut: ChosenCut,
}

/// Fails unless the directory is empty, or has only what some standby wrote.
pub fn check(dir: &Path) -> Result<(), Failure> {
    require_only(dir, if dir.join(CLAIM).exists() { &WRITTEN } else { &[] })
}

/// Deletes what this cluster's standby has written, and claims the directory. It must be locked.
/// Returns its token.
pub fn empty_for(dir: &Path, cluster: ClusterId) -> Result<String, Failure> {
    check(dir)?;
    let is_ours = fs::read_to_string(dir.join(CLAIM)).is_ok_and(|it| it == cluster.to_string());
    for path in
        data_in(dir).filter(|name| KEPT.iter().all(|it| name != it)).map(|name| dir.join(name))
    {
        if !is_ours {
            let why =
                format!("{} has the standby of another cluster, or of other flags", dir.display());
            return Err(Failure::new(Kind::Failed, why)
                .advise("Nothing was deleted. Name a new directory, or empty that one."));
        }
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    if !is_ours {
        write_synced(dir, CLAIM, cluster.to_string().as_bytes())?;
    }
    if !is_ours || fs::metadata(dir.join(TOKEN)).map_or(0, |it| it.len()) == 0 {
        write_synced(dir, TOKEN, format!("{:032x}", rand::random::<u128>()).as_bytes())?;
    }
    Ok(token(dir)?)
}

pub fn token(dir: &Path) -> io::Result<String> {
    fs::read_to_string(dir.join(TOKEN))
}

pub fn write_synced(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(dir.join(name))?;
    file.write_all(bytes)?;
    file.sync_all()?;
    File::open(dir)?.sync_all()
}

pub fn has_identity(dir: &Path) -> bool {
    data_in(dir).any(|name| name == "identity")
}

/// Fails unless the directory, which has an identity, is of this cluster. A replacement changes its node's number.
pub fn require_promoted(
    dir: &Path,
    cluster: ClusterId,
    address: Option<&str>,
) -> Result<(), Failure> {
    let Some(address) = address else { return require_only(dir, &[]) };
    let disk = RealDisk::open(dir).map_err(kore_backup::Error::Disk)?;
    let found = Identity::load(&disk).map_err(|error| Failure::new(Kind::Failed, error))?;
    if found.and_then(|it| it.membership).is_none_or(|it| {
        it.map.cluster != cluster || it.map.node_at(address).is_some_and(|at| at != it.node)
    }) {
        return require_only(dir, &[]);
    }
    // The run that promoted it may have been killed just after that.
    if dir.join(identity::RESTORE_MARK).exists() {
        identity::end_restore(&disk).map_err(kore_backup::Error::Disk)?;
    }
    Ok(release(dir)?)
}

/// Records the promotion, so that a later run with the same flags needs no store.
pub fn record_promotion(dir: &Path, record: &PromotionRecord) -> io::Result<()> {
    write_synced(dir, PROMOTED, &serde_json::to_vec(record)?)
}

pub fn recorded_promotion(dir: &Path) -> Option<PromotionRecord> {
    serde_json::from_slice(&fs::read(dir.join(PROMOTED)).ok()?).ok()
}

/// Ends the claim, once the directory has its identity.
pub fn release(dir: &Path) -> io::Result<()> {
    KEPT.map(|it| dir.join(it)).iter().filter(|it| it.exists()).try_for_each(fs::remove_file)
}
