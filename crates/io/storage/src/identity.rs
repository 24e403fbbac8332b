//! The identity file, which says which node of which cluster owns this data directory.
//!
//! Its contents are opaque here. See `journal/identity.md`.

use std::path::Path;

use crate::disk::directory_of;
use crate::{Disk, Error, Result, checkpoints, checksummed, events, mirrored};

const PATH: &str = "identity";
/// An empty file that marks a directory whose restore has not finished.
pub const RESTORE_MARK: &str = "unfinished-restore";
/// An empty file that marks a directory with the data of a secured cluster.
const SECURED_MARK: &str = "secured";
/// An empty file that marks the directory of a node that accepts root's token.
const ROOT_MARK: &str = "root-is-on";

/// Replaces the identity durably. A crash leaves either the old bytes or the new. An upgrade must do
/// this even on a full disk.
pub fn write(disk: &dyn Disk, bytes: &[u8]) -> Result<()> {
    match mirrored::write(disk, PATH, bytes) {
        Err(Error::Full) => mirrored::write_in_room_of_mirror(disk, PATH, bytes),
        written => written,
    }
}

/// Returns `None` if the directory has no identity yet. If both copies are damaged, it fails with
/// [`crate::Error::Corrupt`] or [`crate::Error::Unreadable`].
pub fn read(disk: &dyn Disk) -> Result<Option<Vec<u8>>> {
    mirrored::read(disk, PATH)
}

/// Like [`read`], for a directory that another process has locked. It repairs nothing, and passes
/// over a copy that it cannot read.
pub fn peek(directory: &Path) -> Result<Option<Vec<u8>>> {
    for name in [PATH, &mirrored::mirror_path(PATH)] {
        let encoded = std::fs::read(directory.join(name)).unwrap_or_default();
        if let Some(bytes) = checksummed::decode(name, &encoded)? {
            return Ok(Some(bytes.into()));
        }
    }
    Ok(None)
}

/// Durably marks the directory, so that no node takes a new identity in it.
pub fn begin_restore(disk: &dyn Disk) -> Result<()> {
    set_mark(disk, RESTORE_MARK)
}

/// Durably marks the directory, so that no node serves it without security by mistake.
pub fn mark_secured(disk: &dyn Disk) -> Result<()> {
    if is_secured(disk)? { Ok(()) } else { set_mark(disk, SECURED_MARK) }
}

pub fn is_secured(disk: &dyn Disk) -> Result<bool> {
    has_mark(disk, SECURED_MARK)
}

/// Like [`is_secured`], for a directory that a running node may have locked.
pub fn peek_secured(directory: &Path) -> bool {
    directory.join(SECURED_MARK).exists()
}

pub fn has_root(disk: &dyn Disk) -> Result<bool> {
    has_mark(disk, ROOT_MARK)
}

/// Durably records whether the node accepts root's token.
pub fn mark_root(disk: &dyn Disk, is_on: bool) -> Result<()> {
    match (has_root(disk)?, is_on) {
        (false, true) => disk.create(ROOT_MARK)?.sync()?,
        (true, false) => disk.remove(ROOT_MARK)?,
        _ => {}
    }
    disk.sync_directory(directory_of(ROOT_MARK))
}

fn has_mark(disk: &dyn Disk, path: &str) -> Result<bool> {
    Ok(disk.list(directory_of(path))?.iter().any(|name| name == path))
}

fn set_mark(disk: &dyn Disk, path: &str) -> Result<()> {
    disk.create(path)?.sync()?;
    disk.sync_directory(directory_of(path))
}

/// Removes the mark, once the directory has its identity.
pub fn end_restore(disk: &dyn Disk) -> Result<()> {
    disk.remove(RESTORE_MARK)
}

/// Returns the path of a restore's mark, or of some checkpoint or event file, if there is any. Those files do not name
/// their node, so a node must not take a new identity in a directory that has one.
pub fn find_data(disk: &dyn Disk) -> Result<Option<String>> {
    if has_mark(disk, RESTORE_MARK)? {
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
