//! The file in which a node keeps the latest epoch of each peer, as opaque bytes.
//!
//! A node must be able to accept a restarted peer while its own disk is full. So the two copies
//! take their room when they are made, and are then overwritten in place, one after the other. A
//! crash can tear only one of them. The caller merges what the sound copies say.

use crate::checksummed;
use crate::{Disk, Error, Result};

const PATHS: [&str; 2] = ["epochs", "epochs.copy"];
/// Room for well over a thousand peers.
const RESERVED_BYTES: usize = 48 << 10;

/// The copies that are sound. One that is missing, damaged or unreadable is left out.
pub fn read(disk: &dyn Disk) -> Vec<Vec<u8>> {
    let read = |path: &str| -> Result<Option<Vec<u8>>> {
        let file = disk.open(path)?;
        Ok(checksummed::decode(path, &file.read(0, file.size()? as usize)?)?.map(<[u8]>::to_vec))
    };
    PATHS.into_iter().filter_map(|path| read(path).ok()?).collect()
}

/// Durable on return.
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
    // An earlier process may have made the names and died before it synced them.
    disk.sync_directory("")
}
