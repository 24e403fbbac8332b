//! One file of the log: a checksummed header, then blocks.
//!
//! - A segment gets its name only once it has its header and its full size, so one without them
//!   is damaged, never unfinished.
//! - A flush goes in a segment as long as its first block fits, and may run past the end. So the
//!   log moves to the next segment exactly when this one is full, and no gap can hide between them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::block::{BLOCK_BYTES, BlockAddress};
use crate::checksummed;
use crate::disk::AlignedBuffer;
use crate::error::unless_damaged;
use crate::{Disk, File, Result};

pub const DIRECTORY: &str = "wal";
/// The header is padded to the largest sector size, so that no block shares a sector with it.
pub const HEADER_BYTES: usize = 4096;
/// Long sequential IO is done in steps of this size, so that flushes can reach the device between
/// them.
pub const IO_STEP_BYTES: usize = 256 << 10;

/// An open segment file whose header has been verified.
#[derive(Debug)]
pub struct WalSegment {
    pub header: WalSegmentHeader,
    pub file: Box<dyn File>,
}

/// The contents of a segment's header.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WalSegmentHeader {
    pub number: u32,
    /// The size that the file was made with.
    pub size: u64,
}

pub fn path(number: u32) -> String {
    format!("{DIRECTORY}/{number:010}.wal")
}

/// The numbers of the segments that exist, in order.
pub fn list(disk: &dyn Disk) -> Result<Vec<u32>> {
    let names = disk.list(DIRECTORY)?;
    Ok(names.iter().filter_map(|name| name.strip_suffix(".wal")?.parse().ok()).collect())
}

/// Where the segment's first flush goes.
pub fn start(number: u32) -> BlockAddress {
    BlockAddress { segment: number, block: (HEADER_BYTES / BLOCK_BYTES) as u32 }
}

pub fn write_zeroes(file: &dyn File, range: Range<u64>) -> Result<()> {
    let mut zeroes = AlignedBuffer::default();
    for offset in range.clone().step_by(IO_STEP_BYTES) {
        file.write_at(offset, zeroes.get(IO_STEP_BYTES.min((range.end - offset) as usize)))?;
    }
    Ok(())
}

impl WalSegment {
    /// Returns `None` if the file is missing, its header is damaged, or the header has another
    /// segment's number.
    pub fn open(disk: &dyn Disk, number: u32) -> Result<Option<Self>> {
        let path = path(number);
        let Some(file) = unless_damaged(disk.open_direct(&path))? else { return Ok(None) };
        let encoded = file.salvage(0, BLOCK_BYTES)?;
        let header = checksummed::decode(&path, &encoded)?
            .and_then(|bytes| postcard::from_bytes(bytes).ok());
        let header = header.filter(|header: &WalSegmentHeader| header.number == number);
        Ok(header.map(|header| Self { header, file }))
    }

    /// Where the next flush starts, if the previous one ends at `end`.
    pub fn next_after(&self, end: BlockAddress) -> BlockAddress {
        if end.offset() < self.header.size { end } else { start(self.header.number + 1) }
    }
}

impl WalSegmentHeader {
    /// Writes the whole first page, so that a recycled file's old header need not be readable.
    pub fn write(self, file: &dyn File) -> Result<()> {
        let mut page = checksummed::encode(&postcard::to_stdvec(&self).expect("numbers serialize"));
        page.resize(HEADER_BYTES, 0);
        file.write_at(0, &page)
    }
}
