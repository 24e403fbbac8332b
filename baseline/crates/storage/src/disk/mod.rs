//! All that storage asks of a file system, and all that it assumes of one.
//!
//! - A write is durable once its file is synced, and a name once its directory is.
//! - Until then a crash may keep, lose or garble each written sector, in any combination. It
//!   harms no other sector.
//! - A rename happens whole or not at all.

mod aligned;
mod memory;
mod real;

use std::fmt::Debug;

pub(crate) use aligned::Aligned;
pub use memory::MemoryDisk;
pub use real::RealDisk;

use crate::Result;

/// One data directory. A path is `name` or `directory/name`, and the top directory is `""`.
pub trait Disk: Debug + Send + Sync {
    /// The size of a sector: a power of two, from 512 to 4,096.
    fn sector_bytes(&self) -> usize;

    /// Makes an empty file, in place of any that had the name.
    fn create(&self, path: &str) -> Result<Box<dyn File>>;

    fn open(&self, path: &str) -> Result<Box<dyn File>>;

    /// Like [`Self::open`], but writes of whole sectors may go around the page cache.
    fn open_direct(&self, path: &str) -> Result<Box<dyn File>> {
        self.open(path)
    }

    /// Within one directory. Replaces any file at `to`.
    fn rename(&self, from: &str, to: &str) -> Result<()>;

    fn remove(&self, path: &str) -> Result<()>;

    /// Makes sure that the directory exists, durably.
    fn create_directory(&self, directory: &str) -> Result<()>;

    /// The names of its files, sorted.
    fn list(&self, directory: &str) -> Result<Vec<String>>;

    fn sync_directory(&self, directory: &str) -> Result<()>;
}

pub trait File: Debug + Send + Sync {
    fn size(&self) -> Result<u64>;

    /// Cuts the file, or extends it with zeroes.
    fn resize(&self, size: u64) -> Result<()>;

    /// Fills `buffer`, unless the file ends first. Returns how many bytes were read.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize>;

    /// After an error, any part of `bytes` may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;

    fn sync(&self) -> Result<()>;

    /// Up to `len` bytes: fewer if the file ends first.
    fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        let read = self.read_at(offset, &mut bytes)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

pub(crate) fn directory_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(directory, _)| directory)
}
