//! Reads the log in order, holding one flush and one window of a file at a time.

use std::sync::Arc;

use super::block::{Address, BLOCK_BYTES, PAYLOAD_BYTES, Stamp};
use super::flush::{self, Placed};
use super::segment::{self, PIECE_BYTES, Segment};
use crate::{Disk, Result};

/// The place between two flushes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub next: Address,
    /// Of the flush before.
    pub digest: u32,
}

#[derive(Debug)]
pub struct Scan {
    disk: Arc<dyn Disk>,
    pub cursor: Cursor,
    blocks: Option<Blocks>,
}

/// A segment's blocks, read ahead.
#[derive(Debug)]
pub struct Blocks {
    pub segment: Segment,
    size: u64,
    window: Vec<u8>,
    window_offset: u64,
}

impl Scan {
    pub fn new(disk: Arc<dyn Disk>, first_segment: u32) -> Self {
        let cursor = Cursor { next: segment::start(first_segment), digest: 0 };
        Self { disk, cursor, blocks: None }
    }

    /// `None` if no whole flush is at the cursor, which then stays where it is.
    pub fn next_flush(&mut self) -> Result<Option<Vec<Placed>>> {
        let Cursor { next: start, digest } = self.cursor;
        if self.blocks.as_ref().is_none_or(|open| open.segment.header.number != start.segment) {
            self.blocks = Blocks::open(&*self.disk, start.segment)?;
        }
        let Some(blocks) = &mut self.blocks else { return Ok(None) };
        let Some((stamp, payloads)) = blocks.join(start)? else { return Ok(None) };
        let chunks = flush::decode(start, stamp, digest, payloads.into());
        if chunks.is_some() {
            let next = blocks.segment.next_after(start.plus(stamp.blocks));
            self.cursor = Cursor { next, digest: stamp.digest };
        }
        Ok(chunks)
    }
}

impl Blocks {
    pub fn open(disk: &dyn Disk, number: u32) -> Result<Option<Self>> {
        let Some(segment) = Segment::open(disk, number)? else { return Ok(None) };
        Ok(Some(Self { size: segment.file.size()?, segment, window: Vec::new(), window_offset: 0 }))
    }

    pub fn is_short(&self) -> bool {
        self.size < self.segment.header.size
    }

    /// Whether any block from `from` on was written by a flush that starts after `tail`.
    pub fn has_flush_after(&mut self, tail: Address, from: Address) -> Result<bool> {
        for block in from.block..(self.size / BLOCK_BYTES as u64) as u32 {
            let found = self.get(Address { block, ..from })?;
            if found.is_some_and(|(stamp, _)| Address { block: stamp.first, ..from } > tail) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The stamp and the joined payloads of the flush at `start`, if all its blocks are there.
    fn join(&mut self, start: Address) -> Result<Option<(Stamp, Vec<u8>)>> {
        let Some((stamp, _)) = self.get(start)? else { return Ok(None) };
        let end = start.offset() + u64::from(stamp.blocks) * BLOCK_BYTES as u64;
        if stamp.first != start.block || end > self.size {
            return Ok(None);
        }
        let mut payloads = Vec::with_capacity(stamp.blocks as usize * PAYLOAD_BYTES);
        for index in 0..stamp.blocks {
            match self.get(start.plus(index))? {
                Some((same, payload)) if same == stamp => payloads.extend_from_slice(payload),
                _ => return Ok(None),
            }
        }
        Ok(Some((stamp, payloads)))
    }

    /// A valid block's stamp and payload.
    fn get(&mut self, address: Address) -> Result<Option<(Stamp, &[u8])>> {
        let offset = address.offset();
        if !(self.window_offset..self.window_offset + self.window.len() as u64).contains(&offset) {
            self.window
                .resize(self.size.saturating_sub(offset).min(PIECE_BYTES as u64) as usize, 0);
            let read = self.segment.file.read_at(offset, &mut self.window)?;
            self.window.truncate(read);
            self.window_offset = offset;
        }
        let block = &self.window[(offset - self.window_offset) as usize..];
        Ok(Stamp::verify(address, block).map(|stamp| (stamp, &block[..PAYLOAD_BYTES])))
    }
}
