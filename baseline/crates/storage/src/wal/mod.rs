//! The write-ahead log: one for each node, holding opaque chunks for all its workers.
//!
//! - When [`Wal::flush`] returns, its chunks survive any crash.
//! - A crash keeps or loses a flush whole, and only the last can be lost.
//! - A flush starts on a fresh sector, so it never puts synced data at risk.
//! - Whatever else happens to the files, what is replayed is a prefix of what was flushed.

mod block;
mod flush;
mod manifest;
mod reader;
mod recovery;
mod scan;
mod segment;
mod supply;

use std::sync::Arc;

use bytes::Bytes;

use self::block::BLOCK_BYTES;
pub use self::reader::{Replay, WalReader};
use self::scan::{Cursor, Scan};
use self::segment::Segment;
pub use self::supply::Preparer;
use self::supply::Supply;
use crate::disk::Aligned;
use crate::{Disk, Result};

/// The buffer of a flush larger than this is not kept for the next.
const BUFFER_BYTES_KEPT: usize = 8 << 20;

#[derive(Clone, Copy, Debug)]
pub struct WalConfig {
    /// The room for flushes in each new segment: rounded up to 4 KiB, and at most 1 GiB. It may
    /// differ from one run to the next, and does not limit the size of a flush.
    pub segment_bytes: u64,
}

impl Default for WalConfig {
    fn default() -> Self {
        Self { segment_bytes: 32 << 20 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// Nothing shows that synced data was lost. Damage to the last flush alone would not show,
    /// and nor would an old copy of the whole directory.
    Intact,
    /// Synced data was lost, and the log holds what came before it. It works as usual, and stays
    /// so through every restart until [`Wal::forget_damage`].
    Damaged,
}

#[derive(Debug)]
pub struct Wal {
    supply: Arc<Supply>,
    first_segment: u32,
    tail: Cursor,
    /// The segment of the last flush.
    segment: Option<Segment>,
    buffer: Aligned,
}

impl Wal {
    /// The most that the chunks of one flush may add up to, counting four more bytes for each.
    pub const FLUSH_BYTES_MAX: usize = flush::FLUSH_BYTES_MAX;

    /// Creates the log, or verifies all of it and recovers it.
    pub fn open(disk: Arc<dyn Disk>, config: WalConfig) -> Result<Self> {
        assert!((1..=1 << 30).contains(&config.segment_bytes), "{config:?} is out of range");
        let (manifest, tail) = recovery::recover(&disk)?;
        let first_segment = manifest.segments.start;
        let supply = Arc::new(Supply::new(disk, config.segment_bytes, manifest, tail.next.segment));
        Ok(Self { supply, first_segment, tail, segment: None, buffer: Aligned::default() })
    }

    pub fn health(&self) -> Health {
        if self.supply.is_damaged() { Health::Damaged } else { Health::Intact }
    }

    /// Peers have made up for what was lost: deletes the remains, and calls the log intact.
    pub fn forget_damage(&mut self) -> Result<()> {
        self.supply.guard(|| {
            recovery::delete_remains(&*self.supply.disk)?;
            self.supply.forget_damage()
        })
    }

    /// All that has been flushed so far, which is durable. Several replays can run at once.
    pub fn replay(&self) -> Replay {
        Replay::new(Scan::new(self.supply.disk.clone(), self.first_segment), self.tail.next)
    }

    pub fn reader(&self) -> WalReader {
        WalReader { disk: self.supply.disk.clone() }
    }

    pub fn preparer(&self) -> Preparer {
        Preparer(self.supply.clone())
    }

    /// Appends the chunks with one write and one sync. Returns their positions, which only rise.
    ///
    /// After [`crate::Error::Full`], flush the same chunks again, with or without more after
    /// them. After any other error the log is poisoned, and the node must stop.
    pub fn flush(&mut self, chunks: &[Bytes]) -> Result<Vec<u64>> {
        if chunks.is_empty() {
            return Ok(Vec::new());
        }
        self.supply.clone().guard(|| self.write_and_sync(chunks))
    }

    fn write_and_sync(&mut self, chunks: &[Bytes]) -> Result<Vec<u64>> {
        let Cursor { next: start, digest } = self.tail;
        let segment = match &mut self.segment {
            Some(segment) if segment.header.number == start.segment => segment,
            other => other.insert(self.supply.take(start.segment)?),
        };
        let stamp = flush::plan(start, digest, chunks, self.supply.disk.sector_bytes());
        let len = stamp.blocks as usize * BLOCK_BYTES;
        let mut outsized = Aligned::default();
        let blocks =
            if len > BUFFER_BYTES_KEPT { &mut outsized } else { &mut self.buffer }.get(len);
        let positions = flush::encode(start, stamp, chunks, blocks);

        segment.file.write_at(start.offset(), blocks)?;
        segment.file.sync()?;
        let next = segment.next_after(start.plus(stamp.blocks));
        self.tail = Cursor { next, digest: stamp.digest };
        Ok(positions)
    }
}
