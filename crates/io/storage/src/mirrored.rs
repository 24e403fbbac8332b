//! A small file that is replaced atomically and kept in two copies, so that damage to one copy is
//! harmless.
//!
//! - The first copy is never older than the second, so a read uses it whenever it is valid.
//! - A read repairs the other copy if the disk has space, and returns only bytes that are durable.

use crate::checksummed;
use crate::disk::directory_of;
use crate::error::{unless_damaged, unless_full};
use crate::{Disk, Error, Result};

/// What a read found in one of the two copies.
enum CopyState {
    Valid(Vec<u8>),
    Damaged(Error),
    Absent,
}

/// Replaces both copies, one after the other. They are durable when it returns.
pub fn write(disk: &dyn Disk, path: &str, bytes: &[u8]) -> Result<()> {
    replace(disk, path, bytes)?;
    replace(disk, &mirror_path(path), bytes)
}

/// Like [`write()`], on a full disk. The second copy gives up its room, if the first is valid. A later
/// read makes it again, if this cannot.
pub fn write_in_room_of_mirror(disk: &dyn Disk, path: &str, bytes: &[u8]) -> Result<()> {
    let mirror = mirror_path(path);
    let (CopyState::Valid(_), CopyState::Valid(_) | CopyState::Damaged(_)) =
        (read_copy(disk, path)?, read_copy(disk, &mirror)?)
    else {
        return Err(Error::Full);
    };
    disk.remove(&mirror)?;
    disk.sync_directory(directory_of(path))?;
    replace(disk, path, bytes)?;
    unless_full(replace(disk, &mirror, bytes))
}

/// Like [`write()`], for a file that changes many times a second. Each replaced copy is kept as the next
/// draft and overwritten, so the file system allocates and frees nothing.
pub fn write_reusing(disk: &dyn Disk, path: &str, bytes: &[u8]) -> Result<()> {
    let (draft, mut encoded) = (draft_path(path), checksummed::encode(bytes));
    for copy in [path, &mirror_path(path)] {
        let file = unless_damaged(disk.open(&draft))?.map_or_else(|| disk.create(&draft), Ok)?;
        // Whole pages are written, so that the old ones need not be readable.
        encoded.resize(encoded.len().next_multiple_of(file.page_bytes()), 0);
        file.write_at(0, &encoded)?;
        file.sync()?;
        disk.exchange(&draft, copy)?;
        disk.sync_directory(directory_of(path))?;
    }
    Ok(())
}

/// Returns the file's contents, or `None` if it was never written.
pub fn read(disk: &dyn Disk, path: &str) -> Result<Option<Vec<u8>>> {
    disk.sync_directory(directory_of(path))?;
    let (bytes, outdated) = match (read_copy(disk, path)?, read_copy(disk, &mirror_path(path))?) {
        (CopyState::Valid(bytes), CopyState::Valid(same)) if bytes == same => {
            return Ok(Some(bytes));
        }
        (CopyState::Valid(bytes), _) => (bytes, mirror_path(path)),
        (_, CopyState::Valid(bytes)) => (bytes, path.into()),
        (CopyState::Absent, CopyState::Absent) => return Ok(None),
        // Report an unreadable copy first: the device may merely be detached, with its data intact.
        (
            _,
            CopyState::Damaged(
                error @ (Error::Unreadable { .. } | Error::OnlyCopyUnreadable { .. }),
            ),
        )
        | (CopyState::Damaged(error), _)
        | (_, CopyState::Damaged(error)) => return Err(error),
    };
    unless_full(replace(disk, &outdated, &bytes))?;
    Ok(Some(bytes))
}

pub fn mirror_path(path: &str) -> String {
    format!("{path}.copy")
}

fn draft_path(path: &str) -> String {
    format!("{path}.draft")
}

fn read_copy(disk: &dyn Disk, path: &str) -> Result<CopyState> {
    let encoded = match disk.open(path).and_then(|file| file.read(0, file.size()? as usize)) {
        Err(Error::Missing { .. }) => return Ok(CopyState::Absent),
        Err(error) if error.is_damage() || matches!(error, Error::OnlyCopyUnreadable { .. }) => {
            return Ok(CopyState::Damaged(error));
        }
        read => read?,
    };
    Ok(match checksummed::decode(path, &encoded)? {
        Some(bytes) => CopyState::Valid(bytes.to_vec()),
        None => CopyState::Damaged(Error::Corrupt { path: path.into(), at: 0 }),
    })
}

/// Writes one copy under a temporary name, syncs it, and renames it into place.
fn replace(disk: &dyn Disk, path: &str, bytes: &[u8]) -> Result<()> {
    let draft = draft_path(path);
    let file = disk.create(&draft)?;
    file.write_at(0, &checksummed::encode(bytes))?;
    file.sync()?;
    disk.rename(&draft, path)?;
    disk.sync_directory(directory_of(path))
}
