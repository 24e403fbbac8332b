//! Reads the log in order, holding one flush and one window of a file at a time.

use std::ops::Range;
use std::sync::Arc;

use super::block::{BLOCK_BYTES, BlockAddress, BlockTrailer, PAYLOAD_BYTES};
use super::layout::{self, LocatedChunk};
use super::manifest::WalManifest;
use super::segment::{self, IO_STEP_BYTES, WalSegment};
use crate::error::unless_damaged;
use crate::{Disk, Error, Result};

/// The boundary between two flushes: all that is needed to read or write the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlushBoundary {
    pub next: BlockAddress,
    /// The digest of the previous flush, which seeds the next one's.
    pub digest: u32,
}

/// Reads and verifies consecutive flushes.
#[derive(Debug)]
pub struct FlushScanner {
    disk: Arc<dyn Disk>,
    pub cursor: FlushBoundary,
    blocks: Option<BlockReader>,
    /// Whether the kernel may read ahead. It takes megabytes at once, which flushes would queue behind.
    pub reads_ahead: bool,
}

/// Reads one segment's blocks through a read-ahead buffer, the window.
#[derive(Debug)]
pub struct BlockReader {
    pub segment: WalSegment,
    size: u64,
    window: Vec<u8>,
    window_offset: u64,
    /// The parts of the window that could not be read.
    unreadable: Vec<Range<u64>>,
}

impl FlushScanner {
    pub fn new(disk: Arc<dyn Disk>, manifest: &WalManifest) -> Self {
        let cursor = FlushBoundary {
            next: segment::start(manifest.segments.start),
            digest: manifest.digest,
        };
        Self { disk, cursor, blocks: None, reads_ahead: true }
    }

    pub fn forget_what_was_read(&mut self) {
        self.blocks = None;
    }

    /// Reads the flush at the cursor and moves past it, or returns `None` if no complete flush is
    /// there. The cursor does not move after `None` or an error. [`Error::Unreadable`] is returned
    /// only for a block that this flush needs.
    pub fn next_flush(&mut self) -> Result<Option<Vec<LocatedChunk>>> {
        let FlushBoundary { next: start, digest } = self.cursor;
        if self.blocks.as_ref().is_none_or(|open| open.segment.header.number != start.segment) {
            self.blocks = BlockReader::open(&*self.disk, start.segment)?;
            if let Some(opened) = self.blocks.as_ref().filter(|_| !self.reads_ahead) {
                opened.segment.file.disable_read_ahead();
            }
        }
        let Some(blocks) = &mut self.blocks else { return Ok(None) };
        let Some((trailer, payloads)) = blocks.read_flush(start)? else { return Ok(None) };
        let chunks = layout::decode(start, trailer, digest, payloads.into());
        if chunks.is_some() {
            let next = blocks.segment.next_after(start.plus(trailer.blocks));
            self.cursor = FlushBoundary { next, digest: trailer.digest };
        }
        Ok(chunks)
    }
}

impl BlockReader {
    pub fn open(disk: &dyn Disk, number: u32) -> Result<Option<Self>> {
        WalSegment::open(disk, number)?.map(Self::new).transpose()
    }

    pub fn new(segment: WalSegment) -> Result<Self> {
        let size = segment.file.size()?;
        Ok(Self { segment, size, window: Vec::new(), window_offset: 0, unreadable: Vec::new() })
    }

    /// Whether the file is smaller than it was created.
    pub fn is_short(&self) -> bool {
        self.size < self.segment.header.size
    }

    /// Calls `visit` for each valid block from `from` on. Returns whether every block was readable.
    pub fn for_each_valid(
        &mut self,
        from: BlockAddress,
        mut visit: impl FnMut(BlockAddress, BlockTrailer),
    ) -> Result<bool> {
        let mut is_readable = true;
        for block in from.block..(self.size / BLOCK_BYTES as u64) as u32 {
            let address = BlockAddress { block, ..from };
            match unless_damaged(self.get(address))? {
                Some(Some((trailer, _))) => visit(address, trailer),
                Some(None) => {}
                None => is_readable = false,
            }
        }
        Ok(is_readable)
    }

    /// Returns the trailer and the concatenated payloads of the flush at `start`, if all its blocks
    /// are valid.
    pub fn read_flush(&mut self, start: BlockAddress) -> Result<Option<(BlockTrailer, Vec<u8>)>> {
        let Some((trailer, _)) = self.get(start)? else { return Ok(None) };
        let end = start.offset() + u64::from(trailer.blocks) * BLOCK_BYTES as u64;
        if trailer.first != start.block || end > self.size {
            return Ok(None);
        }
        let mut payloads = Vec::with_capacity(trailer.blocks as usize * PAYLOAD_BYTES);
        for index in 0..trailer.blocks {
            match self.get(start.plus(index))? {
                Some((same, payload)) if same == trailer => payloads.extend_from_slice(payload),
                _ => return Ok(None),
            }
        }
        Ok(Some((trailer, payloads)))
    }

    /// Returns a block's trailer and payload, or `None` if the block is not valid.
    fn get(&mut self, address: BlockAddress) -> Result<Option<(BlockTrailer, &[u8])>> {
        let offset = address.offset();
        if !(self.window_offset..self.window_offset + self.window.len() as u64).contains(&offset) {
            self.window
                .resize(self.size.saturating_sub(offset).min(IO_STEP_BYTES as u64) as usize, 0);
            let (read, unreadable) = self.segment.file.salvage_at(offset, &mut self.window)?;
            self.window.truncate(read);
            (self.window_offset, self.unreadable) = (offset, unreadable);
        }
        if self.unreadable.iter().any(|page| page.contains(&offset)) {
            return Err(Error::Unreadable { path: segment::path(address.segment), at: offset });
        }
        let block = &self.window[(offset - self.window_offset) as usize..];
        Ok(BlockTrailer::verify(address, block).map(|trailer| (trailer, &block[..PAYLOAD_BYTES])))
    }
}
