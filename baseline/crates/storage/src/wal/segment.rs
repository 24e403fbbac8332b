//! One file of the log: a sealed header, then blocks.
//!
//! - A segment gets its name only once it has its header and its full size, so one without them
//!   is damaged, never unfinished.
//! - A flush goes in a segment as long as its first block fits, and may run past the end. So the
//!   log moves to the next segment exactly when this one is full, and no gap can hide between them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::block::{Address, BLOCK_BYTES};
use crate::disk::Aligned;
use crate::seal::{seal, unseal};
use crate::{Disk, Error, File, Result};

pub const DIRECTORY: &str = "wal";
/// The header has the largest sector to itself.
pub const HEADER_BYTES: usize = 4096;
/// Long sequential work goes in pieces, so that flushes get a turn at the device between them.
pub const PIECE_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct Segment {
    pub header: Header,
    pub file: Box<dyn File>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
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
pub fn start(number: u32) -> Address {
    Address { segment: number, block: (HEADER_BYTES / BLOCK_BYTES) as u32 }
}

pub fn write_zeroes(file: &dyn File, range: Range<u64>) -> Result<()> {
    let mut zeroes = Aligned::default();
    for offset in range.clone().step_by(PIECE_BYTES) {
        file.write_at(offset, zeroes.get(PIECE_BYTES.min((range.end - offset) as usize)))?;
    }
    Ok(())
}

impl Segment {
    /// `None` if it is missing, its header is damaged, or it is another segment under this name.
    pub fn open(disk: &dyn Disk, number: u32) -> Result<Option<Self>> {
        let path = path(number);
        let file = match disk.open_direct(&path) {
            Err(Error::Missing { .. }) => return Ok(None),
            opened => opened?,
        };
        let sealed = file.read(0, BLOCK_BYTES)?;
        let header = unseal(&path, &sealed)?.and_then(|bytes| postcard::from_bytes(bytes).ok());
        let header = header.filter(|header: &Header| header.number == number);
        Ok(header.map(|header| Self { header, file }))
    }

    /// Where the flush after one that ends at `end` goes.
    pub fn next_after(&self, end: Address) -> Address {
        if end.offset() < self.header.size { end } else { start(self.header.number + 1) }
    }
}

impl Header {
    pub fn write(self, file: &dyn File) -> Result<()> {
        file.write_at(0, &seal(&postcard::to_stdvec(&self).expect("numbers serialize")))
    }
}
