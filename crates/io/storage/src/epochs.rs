//! The file in which a node keeps the latest epoch of each peer, as opaque bytes.
//!
//! A node must be able to accept a restarted peer while its own disk is full. So the two copies
//! reserve their space when they are created, and are then overwritten in place, one after the
//! other. A crash can tear only one of them. The caller merges what the valid copies say.

use crate::checksummed;
use crate::{Disk, Error, Result};

const PATHS: [&str; 2] = ["epochs", "epochs.copy"];
/// The size of each copy, which is enough for well over a thousand peers.
const RESERVED_BYTES: usize = 48 << 10;

/// Returns the contents of each valid copy. A missing, damaged or unreadable copy is left out.
/// It fails if no copy is valid and one cannot be read, since that one may hold epochs.
pub fn read(disk: &dyn Disk) -> Result<Vec<Vec<u8>>> {
    let read = |path: &str| -> Result<Option<Vec<u8>>> {
        let file = disk.open(path)?;
        Ok(checksummed::decode(path, &file.read(0, file.size()? as usize)?)?.map(<[u8]>::to_vec))
    };
    let (mut copies, mut failure) = (Vec::new(), None);
    for path in PATHS {
        match read(path) {
            Ok(copy) => copies.extend(copy),
            Err(Error::Missing { .. }) => {}
            Err(error) => failure = Some(error),
        }
    }
    failure.filter(|_| copies.is_empty()).map_or(Ok(copies), Err)
}

/// Overwrites both copies. They are durable when it returns.
pub fn write(disk: &dyn Disk, bytes: &[u8]) -> Result<()> {
    let mut encoded = checksummed::encode(bytes);
    encoded.resize(encoded.len().max(RESERVED_BYTES), 0);
    for path in PATHS {
        let file = match disk.open(path) {
            Err(Error::Missing { .. }) => disk.create(path)?,
            opened => opened?,
        };
        file.write_at(0, &encoded)?;
        file.sync()?;
    }
    // An earlier process may have created the files and died before it synced the directory.
    disk.sync_directory("")
}
