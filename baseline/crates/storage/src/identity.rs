//! The bytes that say whose data directory this is.

use crate::{Disk, Result, twin};

const PATH: &str = "identity";

/// Durable on return. A crash leaves the old bytes or the new.
pub fn write(disk: &dyn Disk, bytes: &[u8]) -> Result<()> {
    twin::write(disk, PATH, bytes)
}

/// `None` for a directory that has no identity yet. If both copies are damaged, that is
/// [`crate::Error::Corrupt`].
pub fn read(disk: &dyn Disk) -> Result<Option<Vec<u8>>> {
    twin::read(disk, PATH)
}
