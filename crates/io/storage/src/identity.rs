//! The bytes that say whose data directory this is.

use crate::{Disk, Error, Result, checkpoints, events, mirrored};

const PATH: &str = "identity";

/// Durable on return. A crash leaves the old bytes or the new.
pub fn write(disk: &dyn Disk, bytes: &[u8]) -> Result<()> {
    mirrored::write(disk, PATH, bytes)
}

/// `None` for a directory that has no identity yet. If both copies are damaged, that is
/// [`crate::Error::Corrupt`] or [`crate::Error::Unreadable`].
pub fn read(disk: &dyn Disk) -> Result<Option<Vec<u8>>> {
    mirrored::read(disk, PATH)
}

/// The path of some checkpoint or event file, if there is any. These do not say whose they are, so
/// a node must not take a new identity in a directory that has one.
pub fn find_data(disk: &dyn Disk) -> Result<Option<String>> {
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
