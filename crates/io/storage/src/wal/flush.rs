//! A flush that has its place in the log, and can be carried out on any thread.

use std::sync::Arc;

use super::block::Address;
use super::scan::Cursor;
use super::segment::Segment;
use super::segment_pool::Supply;
use crate::Result;
use crate::disk::Aligned;

#[derive(Debug)]
pub struct Flush {
    pub(super) supply: Arc<Supply>,
    pub(super) lane: Lane,
    pub(super) start: Address,
    pub(super) len: usize,
    pub(super) end: Cursor,
    pub(super) positions: Vec<u64>,
    pub(super) is_synced: bool,
}

/// What one flush hands on to a later one. Flushes that overlap must not share an open file: the
/// system reports a failed write once for each, so one sync could take the news from another.
#[derive(Debug)]
pub struct Lane {
    pub segment: Segment,
    pub buffer: Aligned,
}

impl Flush {
    /// One write and one sync. After [`crate::Error::Full`], call it again. After any other error
    /// the log is poisoned, and the node must stop.
    pub fn write_and_sync(&mut self) -> Result<()> {
        let Lane { segment, buffer } = &mut self.lane;
        self.supply.guard(|| {
            segment.file.write_at(self.start.offset(), buffer.get(self.len))?;
            segment.file.sync()?;
            self.is_synced = true;
            Ok(())
        })
    }
}
