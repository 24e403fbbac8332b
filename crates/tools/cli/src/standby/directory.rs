//! A standby's claim on a data directory. It begins again by emptying that, so it must be sure that
//! all in there is its own: it claims only an empty one, and the claim names the cluster that it makes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use kore_control::ClusterId;

use crate::failure::{Failure, Kind};
use crate::new_cluster::{data_in, require_only};

const CLAIM: &str = "standby";
/// All that a standby writes before the identity. A directory that has one may have served.
const WRITTEN: [&str; 6] = [CLAIM, "checkpoints", "events", "secured", "synced", "wal"];

/// Fails unless the directory is empty, or has only what some standby wrote.
pub fn check(dir: &Path) -> Result<(), Failure> {
    require_only(dir, if dir.join(CLAIM).exists() { &WRITTEN } else { &[] })
}

pub fn is_claimed_for(dir: &Path, cluster: ClusterId) -> bool {
    fs::read_to_string(dir.join(CLAIM)).is_ok_and(|it| it == cluster.to_string())
}

/// Deletes what this cluster's standby has written, and claims the directory. It must be locked.
pub fn empty_for(dir: &Path, cluster: ClusterId) -> Result<(), Failure> {
    check(dir)?;
    let is_ours = is_claimed_for(dir, cluster);
    for path in data_in(dir).filter(|name| name != CLAIM).map(|name| dir.join(name)) {
        if !is_ours {
            let why =
                format!("{} has the standby of another cluster, or of other flags", dir.display());
            return Err(Failure::new(Kind::Failed, why)
                .advise("Nothing was deleted. Name a new directory, or empty that one."));
        }
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    if !is_ours {
        let mut claim = File::create(dir.join(CLAIM))?;
        write!(claim, "{cluster}")?;
        claim.sync_all()?;
    }
    Ok(File::open(dir)?.sync_all()?)
}

/// Ends the claim, once the directory has its identity.
pub fn release(dir: &Path) -> io::Result<()> {
    fs::remove_file(dir.join(CLAIM))
}
