//! The identity file, which says which node of which cluster owns this data directory.
//!
//! Its contents are opaque here. See `journal/identity.md`.

use std::path::Path;

use crate::disk::directory_of;
use crate::error::unless_damaged;
use crate::{Disk, Error, Result, checkpoints, events, mirrored};

const PATH: &str = "identity";
const FOUNDING_PATH: &str = "founding";
/// An empty file that marks a directory whose restore has not finished.
pub const RESTORE_MARK: &str = "unfinished-restore";

/// Replaces the identity durably. A crash leaves either the old bytes or the new.
pub fn write(disk: &dyn Disk, bytes: &[u8]) -> Result<()> {
    mirrored::write(disk, PATH, bytes)
}

/// Returns `None` if the directory has no identity yet. If both copies are damaged, it fails with
/// [`crate::Error::Corrupt`] or [`crate::Error::Unreadable`].
pub fn read(disk: &dyn Disk) -> Result<Option<Vec<u8>>> {
    mirrored::read(disk, PATH)
}

/// Replaces the record of how the node founded its cluster, as [`write()`] does the identity.
pub fn write_founding(disk: &dyn Disk, bytes: &[u8]) -> Result<()> {
    mirrored::write(disk, FOUNDING_PATH, bytes)
}

pub fn read_founding(disk: &dyn Disk) -> Result<Option<Vec<u8>>> {
    mirrored::read(disk, FOUNDING_PATH)
}

/// Whether this directory, which another process may have locked, is known to have no identity.
pub fn is_absent(directory: &Path) -> bool {
    let is_absent = |name: &str| matches!(directory.join(name).try_exists(), Ok(false));
    is_absent(PATH) && is_absent(&mirrored::mirror_path(PATH))
}

/// Durably marks the directory, so that no node takes a new identity in it.
pub fn begin_restore(disk: &dyn Disk) -> Result<()> {
    disk.create(RESTORE_MARK)?.sync()?;
    disk.sync_directory(directory_of(RESTORE_MARK))
}

/// Removes the mark, once the directory has its identity.
pub fn end_restore(disk: &dyn Disk) -> Result<()> {
    disk.remove(RESTORE_MARK)
}

/// Returns the path of a restore's mark, or of some checkpoint or event file, if there is any. Those files do not name
/// their node, so a node must not take a new identity in a directory that has one.
pub fn find_data(disk: &dyn Disk) -> Result<Option<String>> {
    if unless_damaged(disk.open(RESTORE_MARK))?.is_some() {
        return Ok(Some(RESTORE_MARK.into()));
    }
    for directory in [checkpoints::DIRECTORY, events::file_name::DIRECTORY] {
        let names = match disk.list(directory) {
            Err(Error::Missing { .. }) => continue,
            listed => listed?,
        };
        if let Some(name) = names.first() {
            return Ok(Some(format!("{directory}/{name}")));
        }
    }
    Ok(None)
}
