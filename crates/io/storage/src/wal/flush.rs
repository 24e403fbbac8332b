//! A flush that has its place in the log, and can be carried out on any thread.

use std::sync::Arc;

use super::block::BlockAddress;
use super::scan::FlushBoundary;
use super::segment::WalSegment;
use super::segment_pool::SegmentPool;
use crate::Result;
use crate::disk::AlignedBuffer;

#[derive(Debug)]
pub struct Flush {
    pub(super) pool: Arc<SegmentPool>,
    pub(super) handle: WriteHandle,
    pub(super) start: BlockAddress,
    pub(super) len: usize,
    pub(super) end: FlushBoundary,
    pub(super) positions: Vec<u64>,
    pub(super) is_synced: bool,
}

/// What one flush hands on to a later one. Flushes that overlap must not share an open file: the
/// system reports a failed write once for each, so one sync could take the news from another.
#[derive(Debug)]
pub struct WriteHandle {
    pub segment: WalSegment,
    pub buffer: AlignedBuffer,
}

impl Flush {
    /// One write and one sync. After [`crate::Error::Full`], call it again. After any other error
    /// the log is poisoned, and the node must stop.
    pub fn write_and_sync(&mut self) -> Result<()> {
        let WriteHandle { segment, buffer } = &mut self.handle;
        self.pool.poison_on_error(|| {
            segment.file.write_at(self.start.offset(), buffer.get(self.len))?;
            segment.file.sync()?;
            self.is_synced = true;
            Ok(())
        })
    }
}
