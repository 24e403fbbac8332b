//! The file system's interface, and what storage assumes of it.
//!
//! - A write is durable once its file is synced, and a creation, rename or deletion once its
//!   directory is.
//! - Until then a crash may keep, lose or garble each written sector, in any combination. It
//!   damages no other sector.
//! - A write whose sync has failed may stay in the page cache, even for later processes. No later
//!   sync saves it, or fails. So recovery calls [`File::drop_cached`] before it trusts such bytes.
//! - A rename is atomic, and so is an exchange of two names.
//! - Any page may become unreadable. That is damage, like a flipped bit, and affects no other page.

mod aligned;
mod memory;
mod privacy;
mod real;
mod writeback;
mod written;

use std::fmt::Debug;
use std::ops::Range;

pub(crate) use aligned::AlignedBuffer;
pub use memory::{BadSector, MemoryDisk};
pub use privacy::create_private_directory;
pub use real::{MayDiscard, RealDisk};
pub use written::WrittenBytes;

use crate::{Error, Result};

/// One data directory. A path is `name` or `directory/name`, and the top directory is `""`.
pub trait Disk: Debug + Send + Sync {
    /// The size of a sector: a power of two, from 512 to 4,096.
    fn sector_bytes(&self) -> usize;

    /// Creates an empty file, replacing any file of that name.
    fn create(&self, path: &str) -> Result<Box<dyn File>>;

    fn open(&self, path: &str) -> Result<Box<dyn File>>;

    /// Like [`Self::open`], but writes of whole sectors may bypass the page cache.
    fn open_direct(&self, path: &str) -> Result<Box<dyn File>> {
        self.open(path)
    }

    /// Renames a file within its directory, replacing any file at `to`.
    fn rename(&self, from: &str, to: &str) -> Result<()>;

    /// Like [`Self::rename`], but the file that was at `to` gets the name `from`, so that its blocks
    /// are not freed. Returns false if it has only renamed: there was no such file, or the file
    /// system cannot exchange names. Sync the directory before changing the replaced file.
    fn exchange(&self, from: &str, to: &str) -> Result<bool> {
        self.rename(from, to).map(|()| false)
    }

    fn remove(&self, path: &str) -> Result<()>;

    /// Like [`Self::remove`], but it frees a large file a little at a time, so that the log's flushes
    /// reach the device in between. Whoever still has the file open may find it short.
    fn remove_gradually(&self, path: &str) -> Result<()> {
        self.remove(path)
    }

    /// Makes sure that the directory exists, durably.
    fn create_directory(&self, directory: &str) -> Result<()>;

    /// Returns the names of the directory's files, sorted.
    fn list(&self, directory: &str) -> Result<Vec<String>>;

    fn sync_directory(&self, directory: &str) -> Result<()>;

    /// Tells the disk whether unwritten events are piling up. While they are, it may write them
    /// faster, at some cost to the latency of the log's flushes.
    fn set_backlogged(&self, _is_backlogged: bool) {}
}

/// An open file, which is read and written at explicit offsets.
pub trait File: Debug + Send + Sync {
    fn size(&self) -> Result<u64>;

    /// Truncates the file, or extends it with zeroes.
    fn resize(&self, size: u64) -> Result<()>;

    /// Gives the file blocks for this range, and extends it with zeroes if it ends sooner.
    fn allocate(&self, range: Range<u64>) -> Result<()>;

    /// Makes the whole file read as zeroes, without writing them, and keeps its blocks. Like a write, that
    /// is durable once the file is synced. Returns false if the file system cannot do it, or if the file has
    /// a second name.
    fn blank(&self) -> Result<bool>;

    /// Fills `buffer`, unless the file ends first. Returns how many bytes were read.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize>;

    /// The unit in which reads fail.
    fn page_bytes(&self) -> usize;

    /// Turns off the kernel's read-ahead for this file, so that the caller controls how much is
    /// read from the device.
    fn disable_read_ahead(&self) {}

    /// Has the kernel begin to read this range, which the caller is about to read in small parts.
    fn prefetch(&self, _offset: u64, _len: u64) {}

    /// After an error, any part of `bytes` may have been written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;

    fn sync(&self) -> Result<()>;

    /// Makes reads from `from` on show only bytes that a successful sync would leave durable.
    fn drop_cached(&self, from: u64) -> Result<()>;

    /// Truncates the file a little at a time, so that the log's flushes reach the device in between.
    fn shorten_gradually(&self, size: u64) -> Result<()> {
        self.resize(size)
    }

    /// Reads `len` bytes, or fewer if the file ends first.
    fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        let read = self.read_at(offset, &mut bytes)?;
        bytes.truncate(read);
        Ok(bytes)
    }

    /// Like [`Self::read_at`], but each page that cannot be read is given as zeroes, which pass no
    /// checksum. Also returns where in the file those pages are.
    fn salvage_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(usize, Vec<Range<u64>>)> {
        match self.read_at(offset, buffer) {
            Err(Error::Unreadable { .. }) => {}
            read => return Ok((read?, Vec::new())),
        }
        let end = self.size()?.clamp(offset, offset + buffer.len() as u64);
        let (mut at, mut unreadable) = (offset, Vec::new());
        while at < end {
            let next = (at + 1).next_multiple_of(self.page_bytes() as u64).min(end);
            let page = &mut buffer[(at - offset) as usize..(next - offset) as usize];
            match self.read_at(at, page) {
                Err(Error::Unreadable { .. }) => {
                    page.fill(0);
                    unreadable.push(at..next);
                }
                read => page[read?..].fill(0),
            }
            at = next;
        }
        Ok(((end - offset) as usize, unreadable))
    }

    /// Like [`Self::read`], with zeroes for each page that cannot be read.
    fn salvage(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        let (read, _) = self.salvage_at(offset, &mut bytes)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

pub(crate) fn directory_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(directory, _)| directory)
}
