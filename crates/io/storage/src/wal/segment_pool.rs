//! Preallocates, recycles and trims the log's segments.
//!
//! A segment is created ahead of need if a thread calls [`WalPreallocator::preallocate`], and
//! otherwise by the flush that needs it.
//!
//! Every block of a preallocated segment has been written before, so syncing a flush in it changes
//! no file system metadata. It is a recycled segment if there is one, whose old blocks fail their
//! checksums under the new number. Otherwise it is a new file filled with zeroes. A segment that is
//! created on demand is just as safe, but its flushes are slower.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::block::BlockAddress;
use super::manifest::WalManifest;
use super::scan::FlushBoundary;
use super::segment::{self, DIRECTORY, HEADER_BYTES, WalSegment, WalSegmentHeader};
use super::synced;
use crate::error::unless_full;
use crate::{Disk, Error, File, Result};

/// The temporary name of a segment that is being preallocated.
const SPARE: &str = "wal/spare";
/// The temporary name of a segment that a flush or recovery is creating.
pub const DRAFT: &str = "wal/draft";

/// The most trimmed segments that are kept for reuse. A trim frees several at once, while the log
/// needs them one at a time.
const RECYCLED_MAX: usize = 8;
/// The newest of them is reused first, so that a steady log overwrites as few files as it can. Once in
/// this many segments the oldest is, so that its old records do not stay for ever.
const OLDEST_REUSED_EVERY: u32 = 256;

/// For each segment, the digest of the last flush before it. A trim saves this in the manifest, so
/// that a scan can start at that segment.
pub type SeedDigests = BTreeMap<u32, u32>;

/// The log's segments, and the state that its writer, readers and preallocator share.
#[derive(Debug)]
pub struct SegmentPool {
    pub disk: Arc<dyn Disk>,
    pub segment_bytes: u64,
    /// This lock is held while the manifest is written, but never while a segment is filled with
    /// zeroes.
    manifest: Mutex<WalManifest>,
    seed_digests: Mutex<SeedDigests>,
    /// This lock is held to preallocate or to trim.
    preallocation_lock: Mutex<()>,
    /// The first segment that the log has not begun to use.
    first_unused: AtomicU32,
    /// The end of the manifest's range of segments, which can be read without waiting for its lock.
    listed_end: AtomicU32,
    /// The log is synced up to this position.
    pub end: AtomicU64,
    /// Where this process found the end of the log.
    first_flush: BlockAddress,
    /// The position in the [`synced`] file, or an earlier one. It is locked while that is written.
    recorded: Mutex<u64>,
    pub has_read_failure: AtomicBool,
    /// Whether the last trim left segments to delete.
    has_surplus: AtomicBool,
    /// The segments before this one were in the log when a read failed, so none is reused.
    suspect_before: AtomicU32,
    /// Whether a write or a sync has failed. The log then refuses all writes, because a later sync
    /// could succeed though data was lost.
    poisoned: AtomicBool,
}

/// Preallocates and trims segments for a [`super::Wal`], from another thread.
#[derive(Clone, Debug)]
pub struct WalPreallocator(pub(super) Arc<SegmentPool>);

impl WalPreallocator {
    /// Preallocates the next segment, and returns whether that was needed. If not, it returns at
    /// once, so call it every few milliseconds. After [`Error::Full`], wait longer.
    pub fn preallocate(&self) -> Result<bool> {
        self.preallocate_up_to(1)
    }

    /// Like [`Self::preallocate`], but it adds one segment whenever fewer than `spares` are ready.
    pub fn preallocate_up_to(&self, spares: u32) -> Result<bool> {
        let pool = &self.0;
        let _preallocation_lock = pool.preallocation_lock.lock();
        let (first_unused, listed_end) =
            (pool.first_unused.load(SeqCst), pool.listed_end.load(SeqCst));
        if listed_end >= first_unused + spares {
            return Ok(false);
        }
        pool.poison_on_error(|| {
            let disk = &pool.disk;
            let trimmed = pool.trimmed()?;
            let oldest = trimmed.first().filter(|_| listed_end.is_multiple_of(OLDEST_REUSED_EVERY));
            if let Some(&old) = oldest.or(trimmed.last()) {
                disk.rename(&segment::path(old), SPARE)?;
                let file = disk.open(SPARE)?;
                file.resize(pool.segment_bytes)?;
                pool.install(&mut pool.manifest.lock(), SPARE, &*file)?;
                return Ok(true);
            }
            disk.create(SPARE)?.resize(pool.segment_bytes)?;
            let file = disk.open_direct(SPARE)?;
            // Writing zeroes doubles the disk's load, so skip it when a busy log has used up its
            // spares.
            let is_exhausted = spares > 1 && listed_end == first_unused;
            let zeroes = 0..if is_exhausted { 0 } else { pool.segment_bytes };
            if let Err(error) = segment::write_zeroes(&*file, zeroes) {
                // On a disk that is nearly full, flushes need the space more.
                return disk.remove(SPARE).and(Err(error));
            }
            file.sync()?;
            pool.install(&mut pool.manifest.lock(), SPARE, &*file)?;
            Ok(true)
        })
    }

    /// Deletes the segments that are kept for reuse. On a disk that is nearly full nothing is
    /// preallocated, so they would only take the space that flushes need.
    pub fn delete_recycled(&self) -> Result<()> {
        let _preallocation_lock = self.0.preallocation_lock.lock();
        self.0.poison_on_error(|| self.0.delete_trimmed(0, || true))
    }

    /// Whether the next segment is ready.
    pub fn has_spare(&self) -> bool {
        self.0.listed_end.load(SeqCst) > self.0.first_unused.load(SeqCst)
    }

    /// If one more segment would take the files past `bytes_max`, [trims](Self::trim) the log, and
    /// keeps no segment for reuse.
    pub fn keep_within(&self, bytes_max: u64, position: u64) -> Result<()> {
        let disk = &*self.0.disk;
        // Another thread may delete or rename a segment meanwhile.
        let size = |number| disk.open(&segment::path(number)).and_then(|file| file.size());
        let bytes: u64 = segment::list(disk).into_iter().flatten().flat_map(size).sum();
        if bytes + self.0.segment_bytes > bytes_max {
            self.trim(position)?;
            self.delete_recycled()?;
        }
        Ok(())
    }

    /// Drops the segments that lie wholly before `position`. No replay may be running.
    ///
    /// A log that shrinks frees many at once, which takes seconds. So this returns when the log has taken
    /// a spare, which the caller must replace, and the next call goes on.
    pub fn trim(&self, position: u64) -> Result<()> {
        let (pool, first) = (&self.0, BlockAddress::of(position).0.segment);
        let _preallocation_lock = pool.preallocation_lock.lock();
        if pool.has_surplus.load(SeqCst) {
            pool.poison_on_error(|| pool.delete_surplus())?;
        }
        let Some(digest) = pool.seed_digests.lock().get(&first).copied() else { return Ok(()) };
        let (synced_end, _) = BlockAddress::of(pool.end.load(SeqCst));
        assert!(first <= synced_end.segment, "a trim must keep the end of the log");
        pool.poison_on_error(|| {
            let mut manifest = pool.manifest.lock();
            if first <= manifest.segments.start {
                return Ok(());
            }
            let shorter =
                WalManifest { segments: first..manifest.segments.end, digest, ..*manifest };
            pool.save(&mut manifest, shorter)?;
            drop(manifest);
            pool.seed_digests.lock().retain(|&number, _| number > first);
            pool.delete_surplus()
        })
    }
}

impl SegmentPool {
    pub fn new(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        manifest: WalManifest,
        seed_digests: SeedDigests,
        tail: BlockAddress,
    ) -> Self {
        let first_unused = manifest.segments.end.min(tail.segment + 1);
        Self {
            disk,
            segment_bytes: segment_bytes.next_multiple_of(HEADER_BYTES as u64)
                + HEADER_BYTES as u64,
            listed_end: AtomicU32::new(manifest.segments.end),
            manifest: Mutex::new(manifest),
            seed_digests: Mutex::new(seed_digests),
            preallocation_lock: Mutex::new(()),
            first_unused: AtomicU32::new(first_unused),
            end: AtomicU64::new(tail.position()),
            first_flush: tail,
            recorded: Mutex::new(0),
            has_read_failure: AtomicBool::new(false),
            has_surplus: AtomicBool::new(false),
            suspect_before: AtomicU32::new(0),
            poisoned: AtomicBool::new(false),
        }
    }

    /// Runs `work` unless the log is poisoned. Any error but a full disk poisons it.
    pub fn poison_on_error<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.poisoned.load(SeqCst) {
            return Err(Error::Poisoned);
        }
        work().inspect_err(|error| {
            self.poisoned.fetch_or(!matches!(error, Error::Full), SeqCst);
        })
    }

    /// Opens a segment for flushes, making it first if need be.
    pub fn take(&self, number: u32) -> Result<WalSegment> {
        if number >= self.listed_end.load(SeqCst)
            && let mut manifest = self.manifest.lock()
            && number == manifest.segments.end
        {
            let file = self.disk.create(DRAFT)?;
            file.resize(self.segment_bytes)?;
            self.install(&mut manifest, DRAFT, &*file)?;
        }
        let segment = match self.open(number) {
            // It has no flush yet, so the damage has lost nothing.
            Err(error) if error.is_damage() && number >= self.first_unused.load(SeqCst) => {
                let _manifest = self.manifest.lock();
                let file = self.disk.create(DRAFT)?;
                file.resize(self.segment_bytes)?;
                self.name(number, DRAFT, &*file)?;
                // Reads may still be failing, and the log needs only writes.
                self.reopen(WalSegmentHeader { number, size: self.segment_bytes })?
            }
            opened => opened?,
        };
        self.first_unused.store(number + 1, SeqCst);
        Ok(segment)
    }

    /// Opens another handle on a segment that has been taken. It never waits for the preallocator.
    /// Damage to the header is left to the scrub.
    pub fn reopen(&self, header: WalSegmentHeader) -> Result<WalSegment> {
        Ok(WalSegment { header, file: self.disk.open_direct(&segment::path(header.number))? })
    }

    fn open(&self, number: u32) -> Result<WalSegment> {
        let damaged = || Error::Corrupt { path: segment::path(number), at: 0 };
        WalSegment::open(&*self.disk, number)?.ok_or_else(damaged)
    }

    pub fn manifest(&self) -> WalManifest {
        self.manifest.lock().clone()
    }

    pub fn record_seed_digest(&self, boundary: FlushBoundary) {
        self.seed_digests.lock().insert(boundary.next.segment, boundary.digest);
    }

    /// Call this when a flush has been synced, and before it is finished. So no process acts on
    /// its log before the [`synced`] file says that it has written there.
    pub fn record_flush(&self, start: BlockAddress, end: BlockAddress) -> Result<()> {
        if start == self.first_flush { self.record_synced(end.position()) } else { Ok(()) }
    }

    fn record_synced(&self, position: u64) -> Result<()> {
        let mut recorded = self.recorded.lock();
        if position > *recorded {
            unless_full(synced::write(&*self.disk, position))?;
            *recorded = position;
        }
        Ok(())
    }

    /// Records that a read failed, so that no segment now in the log is recycled.
    pub fn record_read_failure(&self) {
        self.suspect_before.fetch_max(self.listed_end.load(SeqCst), SeqCst);
        self.has_read_failure.store(true, SeqCst);
    }

    pub fn is_damaged(&self) -> bool {
        self.manifest.lock().damaged
    }

    pub fn forget_damage(&self) -> Result<()> {
        let mut manifest = self.manifest.lock();
        let repaired = WalManifest { damaged: false, ..manifest.clone() };
        self.save(&mut manifest, repaired)
    }

    /// The numbers of the trimmed segments whose files still exist.
    fn trimmed(&self) -> Result<Vec<u32>> {
        let first = self.manifest.lock().segments.start;
        Ok(segment::list(&*self.disk)?.into_iter().filter(|&number| number < first).collect())
    }

    /// Deletes the trimmed segments that are not kept for reuse, until the log takes its next segment.
    fn delete_surplus(&self) -> Result<()> {
        let first_unused = self.first_unused.load(SeqCst);
        let has_time = || self.first_unused.load(SeqCst) == first_unused;
        self.delete_trimmed(RECYCLED_MAX, has_time)?;
        self.has_surplus.store(!has_time(), SeqCst);
        Ok(())
    }

    /// Deletes the trimmed segments that may have a bad sector, and while there is time, all but `kept`
    /// of the others.
    fn delete_trimmed(&self, kept: usize, has_time: impl Fn() -> bool) -> Result<()> {
        let trimmed = self.trimmed()?;
        let suspects = trimmed.partition_point(|&old| old < self.suspect_before.load(SeqCst));
        let surplus = trimmed.iter().skip(suspects + kept).take_while(|_| has_time());
        let mut unwanted = trimmed[..suspects].iter().chain(surplus);
        unwanted.try_for_each(|&old| self.disk.remove_gradually(&segment::path(old)))
    }

    /// Appends a full-size file to the log as its last segment: writes its header, renames it, and
    /// lists it in the manifest.
    fn install(&self, manifest: &mut WalManifest, path: &str, file: &dyn File) -> Result<()> {
        let number = manifest.segments.end;
        self.name(number, path, file)?;
        let longer = WalManifest { segments: manifest.segments.start..number + 1, ..*manifest };
        self.save(manifest, longer)
    }

    /// Durably makes a full-size file the segment `number`.
    fn name(&self, number: u32, path: &str, file: &dyn File) -> Result<()> {
        WalSegmentHeader { number, size: self.segment_bytes }.write(file)?;
        file.sync()?;
        self.disk.rename(path, &segment::path(number))?;
        self.disk.sync_directory(DIRECTORY)
    }

    fn save(&self, manifest: &mut WalManifest, new: WalManifest) -> Result<()> {
        self.record_synced(self.end.load(SeqCst))?;
        new.update(&*self.disk)?;
        self.listed_end.store(new.segments.end, SeqCst);
        *manifest = new;
        Ok(())
    }
}
