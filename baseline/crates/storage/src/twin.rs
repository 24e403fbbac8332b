//! A small file that is replaced atomically, and kept twice so that damage to one copy is harmless.
//!
//! - The first copy is never older than the second, so it wins whenever it is whole.
//! - What a read returns is durable, and in both copies if the disk has room.

use crate::disk::directory_of;
use crate::error::unless_full;
use crate::seal::{seal, unseal};
use crate::{Disk, Error, Result};

enum Found {
    Whole(Vec<u8>),
    Damaged,
    Absent,
}

pub fn write(disk: &dyn Disk, path: &str, bytes: &[u8]) -> Result<()> {
    replace(disk, path, bytes)?;
    replace(disk, &second(path), bytes)
}

/// `None` if the file was never written.
pub fn read(disk: &dyn Disk, path: &str) -> Result<Option<Vec<u8>>> {
    disk.sync_directory(directory_of(path))?;
    let (bytes, outdated) = match (find(disk, path)?, find(disk, &second(path))?) {
        (Found::Whole(bytes), Found::Whole(same)) if bytes == same => return Ok(Some(bytes)),
        (Found::Whole(bytes), _) => (bytes, second(path)),
        (_, Found::Whole(bytes)) => (bytes, path.into()),
        (Found::Absent, Found::Absent) => return Ok(None),
        _ => return Err(Error::Corrupt { path: path.into(), at: 0 }),
    };
    unless_full(replace(disk, &outdated, &bytes))?;
    Ok(Some(bytes))
}

fn second(path: &str) -> String {
    format!("{path}.copy")
}

fn find(disk: &dyn Disk, path: &str) -> Result<Found> {
    let file = match disk.open(path) {
        Err(Error::Missing { .. }) => return Ok(Found::Absent),
        opened => opened?,
    };
    let sealed = file.read(0, file.size()? as usize)?;
    Ok(unseal(path, &sealed)?.map_or(Found::Damaged, |bytes| Found::Whole(bytes.to_vec())))
}

fn replace(disk: &dyn Disk, path: &str, bytes: &[u8]) -> Result<()> {
    let draft = format!("{path}.draft");
    let file = disk.create(&draft)?;
    file.write_at(0, &seal(bytes))?;
    file.sync()?;
    disk.rename(&draft, path)?;
    disk.sync_directory(directory_of(path))
}
