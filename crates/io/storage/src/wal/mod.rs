//! The write-ahead log: one for each node, holding opaque chunks for all its workers.
//!
//! - Once a flush is finished, its chunks survive any crash. Several may be in flight at once, in
//!   one segment, and they finish in order.
//! - A crash keeps or loses a flush whole, and keeps none that follows a lost one.
//! - A flush starts on a fresh sector, so a torn write cannot damage synced data.
//! - Whatever else happens to the files, what is replayed is a prefix of what was flushed and
//!   not trimmed.
//!
//! See `journal/write-ahead-log.md` and `journal/flushes.md`.

mod block;
mod flush;
mod layout;
mod manifest;
mod owner;
mod reader;
mod recovery;
mod salvage;
mod scan;
mod segment;
mod segment_pool;
mod synced;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;

use self::block::BLOCK_BYTES;
pub use self::flush::Flush;
use self::flush::WriteHandle;
pub use self::reader::{WalReader, WalReplay};
use self::scan::{FlushBoundary, FlushScanner};
pub(crate) use self::segment::DIRECTORY;
use self::segment_pool::SegmentPool;
pub use self::segment_pool::WalPreallocator;
use crate::{Disk, Result};

/// The buffer of a flush larger than this is not kept for the next.
const REUSED_BUFFER_BYTES_MAX: usize = 8 << 20;

/// The settings of a [`Wal`].
#[derive(Clone, Copy, Debug)]
pub struct WalConfig {
    /// The space for flushes in each new segment. It is rounded up to 4 KiB, and is at most 1 GiB.
    /// It may change at a restart, and does not limit the size of a flush.
    pub segment_bytes: u64,
}

impl Default for WalConfig {
    fn default() -> Self {
        Self { segment_bytes: 32 << 20 }
    }
}

/// Whether recovery found that the log had lost synced data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WalHealth {
    /// Nothing shows that synced data was lost. Damage to the last flushes looks like a crash,
    /// and an old copy of the whole directory looks like any other.
    Intact,
    /// Synced data was lost, and the log holds what came before it. The log works as usual, and
    /// stays marked as damaged across restarts until [`Wal::forget_damage`].
    Damaged,
}

/// The writing end of the log, which one thread owns.
#[derive(Debug)]
pub struct Wal {
    pool: Arc<SegmentPool>,
    /// The end of the last finished flush. Everything before it is durable.
    synced_end: FlushBoundary,
    /// The end of the last flush that has begun, where the next one will start.
    begun_end: FlushBoundary,
    /// The segment of the last flush that began.
    segment: Option<segment::WalSegmentHeader>,
    idle_handles: Vec<WriteHandle>,
    bytes_written: u64,
}

impl Wal {
    /// The most that the chunks of one flush may add up to, counting four more bytes for each.
    pub const FLUSH_BYTES_MAX: usize = layout::FLUSH_BYTES_MAX;

    /// Creates the log, or verifies all of it and recovers it.
    pub fn open(disk: Arc<dyn Disk>, config: WalConfig) -> Result<Self> {
        assert!((1..=1 << 30).contains(&config.segment_bytes), "{config:?} is out of range");
        let (manifest, seed_digests, synced_end) = recovery::recover(&disk)?;
        let pool = Arc::new(SegmentPool::new(
            disk,
            config.segment_bytes,
            manifest,
            seed_digests,
            synced_end.next,
        ));
        Ok(Self {
            pool,
            synced_end,
            begun_end: synced_end,
            segment: None,
            idle_handles: Vec::new(),
            bytes_written: 0,
        })
    }

    pub fn health(&self) -> WalHealth {
        if self.pool.is_damaged() { WalHealth::Damaged } else { WalHealth::Intact }
    }

    /// Deletes the files that recovery set aside, and marks the log as intact. Call it once peers
    /// have restored what was lost.
    pub fn forget_damage(&mut self) -> Result<()> {
        self.pool.poison_on_error(|| {
            recovery::delete_set_aside(&*self.pool.disk)?;
            self.pool.forget_damage()
        })
    }

    /// Replays every finished flush that has not been trimmed. Several replays can run at once.
    pub fn replay(&self) -> WalReplay {
        WalReplay::new(
            FlushScanner::new(self.pool.disk.clone(), &self.pool.manifest()),
            self.synced_end.next,
        )
    }

    /// Yields the chunks that recovery has set aside because of damage, each with whether something
    /// may be missing before it. The first of them may also be in the log.
    pub fn salvage(&self) -> impl Iterator<Item = Result<(bool, Bytes)>> + use<> {
        let is_damaged = self.health() == WalHealth::Damaged;
        is_damaged.then(|| salvage::chunks(self.pool.disk.clone())).into_iter().flatten()
    }

    /// Every finished chunk lies before this position, and every later one at or after it.
    pub fn end(&self) -> u64 {
        self.synced_end.next.position()
    }

    /// How many bytes have been flushed since the log was opened, with trailers and padding.
    pub fn bytes_written(&self) -> u64 {
        self.bytes_written
    }

    /// Returns whether a [`WalReader`] has failed since the last call.
    pub fn take_read_failure(&mut self) -> bool {
        self.pool.has_read_failure.swap(false, SeqCst)
    }

    pub fn reader(&self) -> WalReader {
        WalReader(self.pool.clone())
    }

    pub fn preallocator(&self) -> WalPreallocator {
        WalPreallocator(self.pool.clone())
    }

    /// Begins, writes, syncs and finishes one flush. No other flush may be in flight.
    ///
    /// After [`crate::Error::Full`], flush the same chunks again, with or without more after
    /// them. After any other error the log is poisoned, and the node must stop.
    pub fn flush(&mut self, chunks: &[Bytes]) -> Result<Vec<u64>> {
        if chunks.is_empty() {
            return Ok(Vec::new());
        }
        let mut flush = self.begin(chunks)?;
        flush.write_and_sync().inspect_err(|_| self.begun_end = self.synced_end)?;
        Ok(self.finish(flush))
    }

    /// Whether another flush may begin. The first flush in a segment must wait until all flushes in
    /// the previous segment have finished.
    pub fn may_begin(&self) -> bool {
        self.begun_end.next.segment == self.synced_end.next.segment
    }

    /// Encodes the chunks and assigns their positions. After [`crate::Error::Full`], no flush has
    /// begun.
    pub fn begin(&mut self, chunks: &[Bytes]) -> Result<Flush> {
        assert!(self.may_begin(), "flushes overlap only within a segment");
        let (pool, start) = (self.pool.clone(), self.begun_end.next);
        let mut handle = pool.poison_on_error(|| self.take_handle(start.segment))?;
        let len = layout::block_count(start, chunks, pool.disk.sector_bytes()) * BLOCK_BYTES;
        let (trailer, positions) = layout::encode(
            self.begun_end,
            self.synced_end.next.block,
            chunks,
            handle.buffer.get(len),
        );
        let next = handle.segment.next_after(start.plus(trailer.blocks));
        self.begun_end = FlushBoundary { next, digest: trailer.digest };
        Ok(Flush { pool, handle, start, len, end: self.begun_end, positions, is_synced: false })
    }

    /// Finishes the oldest flush in flight, which must have been synced. Returns its chunks'
    /// positions, which only rise.
    pub fn finish(&mut self, flush: Flush) -> Vec<u64> {
        let Flush { handle, start, len, end, positions, is_synced, .. } = flush;
        assert!(is_synced && start == self.synced_end.next, "flushes finish in order, once synced");
        assert!(
            start < end.next && end.next <= self.begun_end.next,
            "the synced end only rises, and never passes the flushes that have begun"
        );
        self.synced_end = end;
        self.pool.end.store(end.next.position(), SeqCst);
        self.bytes_written += len as u64;
        if end.next.segment != start.segment {
            self.pool.record_seed_digest(end);
        }
        if len <= REUSED_BUFFER_BYTES_MAX {
            self.idle_handles.push(handle);
        }
        positions
    }

    /// Returns a handle on segment `number`, reusing an idle one if possible.
    fn take_handle(&mut self, number: u32) -> Result<WriteHandle> {
        let buffer = match self.idle_handles.pop() {
            Some(handle) if handle.segment.header.number == number => return Ok(handle),
            stale => stale.map(|handle| handle.buffer).unwrap_or_default(),
        };
        if let Some(header) = self.segment.filter(|it| it.number == number) {
            return Ok(WriteHandle { segment: self.pool.reopen(header)?, buffer });
        }
        // Close the handles on the old segment. One that is seldom used would keep the segment's
        // space from being freed after a trim.
        self.idle_handles.clear();
        let segment = self.pool.take(number)?;
        self.segment = Some(segment.header);
        Ok(WriteHandle { segment, buffer })
    }
}
