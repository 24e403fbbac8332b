//! The write-ahead log: one for each node, holding opaque chunks for all its workers.
//!
//! - Once a flush is finished, its chunks survive any crash. Several may be under way at once, in
//!   one segment, and they finish in order.
//! - A crash keeps or loses a flush whole, and keeps none that follows a lost one.
//! - A flush starts on a fresh sector, so it never puts synced data at risk.
//! - Whatever else happens to the files, what is replayed is a prefix of what was flushed and
//!   not trimmed.

mod block;
mod flush;
mod layout;
mod manifest;
mod reader;
mod recovery;
mod scan;
mod segment;
mod segment_pool;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;

use self::block::BLOCK_BYTES;
pub use self::flush::Flush;
use self::flush::Lane;
pub use self::reader::{WalReplay, WalReader};
use self::scan::{Cursor, Scan};
pub use self::segment_pool::WalPreallocator;
use self::segment_pool::Supply;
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
pub enum WalHealth {
    /// Nothing shows that synced data was lost. Damage to the last flushes looks like a crash,
    /// and an old copy of the whole directory looks like any other.
    Intact,
    /// Synced data was lost, and the log holds what came before it. It works as usual, and stays
    /// so through every restart until [`Wal::forget_damage`].
    Damaged,
}

#[derive(Debug)]
pub struct Wal {
    supply: Arc<Supply>,
    /// After the last flush that is finished, and after the last that has begun.
    tail: Cursor,
    head: Cursor,
    /// The segment of the last flush that began.
    segment: Option<u32>,
    lanes: Vec<Lane>,
    grown: u64,
}

impl Wal {
    /// The most that the chunks of one flush may add up to, counting four more bytes for each.
    pub const FLUSH_BYTES_MAX: usize = layout::FLUSH_BYTES_MAX;

    /// Creates the log, or verifies all of it and recovers it.
    pub fn open(disk: Arc<dyn Disk>, config: WalConfig) -> Result<Self> {
        assert!((1..=1 << 30).contains(&config.segment_bytes), "{config:?} is out of range");
        let (manifest, openings, tail) = recovery::recover(&disk)?;
        let supply =
            Arc::new(Supply::new(disk, config.segment_bytes, manifest, openings, tail.next));
        Ok(Self { supply, tail, head: tail, segment: None, lanes: Vec::new(), grown: 0 })
    }

    pub fn health(&self) -> WalHealth {
        if self.supply.is_damaged() { WalHealth::Damaged } else { WalHealth::Intact }
    }

    /// Peers have made up for what was lost: deletes the remains, and calls the log intact.
    pub fn forget_damage(&mut self) -> Result<()> {
        self.supply.guard(|| {
            recovery::delete_remains(&*self.supply.disk)?;
            self.supply.forget_damage()
        })
    }

    /// All that has been flushed so far, which is durable. Several replays can run at once.
    pub fn replay(&self) -> WalReplay {
        WalReplay::new(Scan::new(self.supply.disk.clone(), &self.supply.manifest()), self.tail.next)
    }

    /// Every finished chunk lies before this position, and every later one at or after it.
    pub fn end(&self) -> u64 {
        self.tail.next.position()
    }

    /// How many bytes of the disk this run's flushes have taken.
    pub fn bytes_written(&self) -> u64 {
        self.grown
    }

    /// Whether a [`WalReader`] has failed since this was last asked.
    pub fn take_read_failure(&mut self) -> bool {
        self.supply.has_decayed.swap(false, SeqCst)
    }

    pub fn reader(&self) -> WalReader {
        WalReader(self.supply.clone())
    }

    pub fn preallocator(&self) -> WalPreallocator {
        WalPreallocator(self.supply.clone())
    }

    /// Begins a flush, carries it out and finishes it, while no other is under way.
    ///
    /// After [`crate::Error::Full`], flush the same chunks again, with or without more after
    /// them. After any other error the log is poisoned, and the node must stop.
    pub fn flush(&mut self, chunks: &[Bytes]) -> Result<Vec<u64>> {
        if chunks.is_empty() {
            return Ok(Vec::new());
        }
        let mut flush = self.begin(chunks)?;
        flush.write_and_sync().inspect_err(|_| self.head = self.tail)?;
        Ok(self.finish(flush))
    }

    /// The first flush in a segment must wait for all those in the one before.
    pub fn may_begin(&self) -> bool {
        self.head.next.segment == self.tail.next.segment
    }

    /// Gives the chunks their place. After [`crate::Error::Full`], nothing has begun.
    pub fn begin(&mut self, chunks: &[Bytes]) -> Result<Flush> {
        assert!(self.may_begin(), "flushes overlap only within a segment");
        let (supply, start) = (self.supply.clone(), self.head.next);
        let mut lane = supply.guard(|| self.lane(start.segment))?;
        let len = layout::measure(start, chunks, supply.disk.sector_bytes()) * BLOCK_BYTES;
        let (stamp, positions) =
            layout::encode(self.head, self.tail.next.block, chunks, lane.buffer.get(len));
        let next = lane.segment.next_after(start.plus(stamp.blocks));
        self.head = Cursor { next, digest: stamp.digest };
        Ok(Flush { supply, lane, start, len, end: self.head, positions, is_synced: false })
    }

    /// Takes the oldest flush under way, once it is carried out. Returns its chunks' positions,
    /// which only rise.
    pub fn finish(&mut self, flush: Flush) -> Vec<u64> {
        let Flush { lane, start, len, end, positions, is_synced, .. } = flush;
        assert!(is_synced && start == self.tail.next, "flushes finish in order, once synced");
        self.tail = end;
        self.supply.end.store(end.next.position(), SeqCst);
        self.grown += len as u64;
        if end.next.segment != start.segment {
            self.supply.note_opening(end);
        }
        self.lanes.extend((len <= BUFFER_BYTES_KEPT).then_some(lane));
        positions
    }

    fn lane(&mut self, number: u32) -> Result<Lane> {
        let buffer = match self.lanes.pop() {
            Some(lane) if lane.segment.header.number == number => return Ok(lane),
            stale => stale.map(|lane| lane.buffer).unwrap_or_default(),
        };
        if self.segment == Some(number) {
            return Ok(Lane { segment: self.supply.reopen(number)?, buffer });
        }
        // Or a lane that is seldom needed would keep a trimmed segment's room from being freed.
        self.lanes.clear();
        let segment = self.supply.take(number)?;
        self.segment = Some(number);
        Ok(Lane { segment, buffer })
    }
}
