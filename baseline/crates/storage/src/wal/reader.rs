//! Reads back what has been flushed, on any thread. Every byte given out has been verified.

use std::sync::Arc;
use std::vec;

use bytes::Bytes;

use super::block::{Address, BLOCK_BYTES, PAYLOAD_BYTES, Stamp};
use super::flush::Placed;
use super::scan::Scan;
use super::segment;
use crate::{Disk, Error, File, Result};

/// Holds no file open between calls.
#[derive(Clone, Debug)]
pub struct WalReader {
    pub(super) disk: Arc<dyn Disk>,
}

/// Each chunk of the log and its position, in order. Ends after its first error.
#[derive(Debug)]
pub struct Replay {
    scan: Scan,
    end: Address,
    flush: vec::IntoIter<Placed>,
}

impl WalReader {
    /// The bytes of each span, given as a position and a length within a flushed chunk.
    pub fn read(&self, spans: impl IntoIterator<Item = (u64, u32)>) -> Result<Vec<Bytes>> {
        let mut open: Option<(u32, Box<dyn File>)> = None;
        let read = |(position, len): (u64, u32)| {
            let (start, skip) = Address::of(position);
            let file = match open.take() {
                Some((number, file)) if number == start.segment => file,
                _ => self.disk.open(&segment::path(start.segment))?,
            };
            let bytes = read_span(&*file, start, skip, len as usize);
            open = Some((start.segment, file));
            bytes
        };
        spans.into_iter().map(read).collect()
    }
}

fn read_span(file: &dyn File, start: Address, skip: usize, len: usize) -> Result<Bytes> {
    let blocks = (skip + len).div_ceil(PAYLOAD_BYTES);
    let mut bytes = file.read(start.offset(), blocks * BLOCK_BYTES)?;
    for index in 0..blocks {
        let (address, at) = (start.plus(index as u32), index * BLOCK_BYTES);
        Stamp::verify(address, &bytes[at..]).ok_or_else(|| corrupt(address))?;
        bytes.copy_within(at..at + PAYLOAD_BYTES, index * PAYLOAD_BYTES);
    }
    Ok(Bytes::from(bytes).slice(skip..skip + len))
}

fn corrupt(address: Address) -> Error {
    Error::Corrupt { path: segment::path(address.segment), at: address.offset() }
}

impl Replay {
    pub(super) fn new(scan: Scan, end: Address) -> Self {
        Self { scan, end, flush: Vec::new().into_iter() }
    }
}

impl Iterator for Replay {
    type Item = Result<(u64, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.flush.len() == 0 && self.scan.cursor.next < self.end {
            let start = self.scan.cursor.next;
            match self.scan.next_flush().and_then(|flush| flush.ok_or_else(|| corrupt(start))) {
                Ok(flush) => self.flush = flush.into_iter(),
                Err(error) => {
                    self.end = start;
                    return Some(Err(error));
                }
            }
        }
        self.flush.next().map(Ok)
    }
}
