//! Makes new segments: ahead of need if a thread calls [`WalPreallocator::preallocate`], else on the spot.
//!
//! A prepared segment has been written all over, so syncing a flush in it changes no metadata. It
//! is a trimmed one if there is any, whose blocks are void under a new number, and else is filled
//! with zeroes. One made on the spot is just as safe, and its flushes are slower.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::block::BlockAddress;
use super::manifest::WalManifest;
use super::scan::FlushBoundary;
use super::segment::{self, DIRECTORY, HEADER_BYTES, WalSegmentHeader, WalSegment};
use crate::{Disk, Error, File, Result};

const SPARE: &str = "wal/spare";
pub const DRAFT: &str = "wal/draft";

/// Trimmed segments that are kept for reuse. Trimming comes in steps, and this evens them out.
const RECYCLED_MAX: usize = 8;

/// For each segment, the digest of the flush before its first.
pub type SeedDigests = BTreeMap<u32, u32>;

/// What a log shares with its preparers.
#[derive(Debug)]
pub struct SegmentPool {
    pub disk: Arc<dyn Disk>,
    segment_bytes: u64,
    /// Held while it is written, but never while zeroes are.
    manifest: Mutex<WalManifest>,
    seed_digests: Mutex<SeedDigests>,
    /// Held by the one who is writing zeroes, or trimming.
    preallocation_lock: Mutex<()>,
    /// The first segment that the log has not begun to use.
    first_unused: AtomicU32,
    /// The manifest lists all before this, and need not be waited for to say so.
    listed_end: AtomicU32,
    /// The position before which all is synced.
    pub end: AtomicU64,
    pub has_read_failure: AtomicBool,
    /// The segments before this one were in the log when a read failed, so none is reused.
    suspect_before: AtomicU32,
    poisoned: AtomicBool,
}

/// Prepares and trims segments for a [`super::Wal`], from another thread.
#[derive(Clone, Debug)]
pub struct WalPreallocator(pub(super) Arc<SegmentPool>);

impl WalPreallocator {
    /// Makes the next segment ready, and says whether there was anything to do. If not, it
    /// returns at once, so call it every few milliseconds. After [`Error::Full`], wait longer.
    pub fn preallocate(&self) -> Result<bool> {
        self.preallocate_up_to(1)
    }

    /// The same, but it makes one more as long as fewer than `spares` are ready.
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
            if let Some(&old) = pool.trimmed()?.first() {
                disk.rename(&segment::path(old), SPARE)?;
                let file = disk.open(SPARE)?;
                file.resize(pool.segment_bytes)?;
                pool.install(&mut pool.manifest.lock(), SPARE, &*file)?;
                return Ok(true);
            }
            disk.create(SPARE)?.resize(pool.segment_bytes)?;
            let file = disk.open_direct(SPARE)?;
            // Zeroes double what the disk has to take, so a busy log that has run out gets none.
            let is_exhausted = spares > 1 && listed_end == first_unused;
            let zeroes = 0..if is_exhausted { 0 } else { pool.segment_bytes };
            if let Err(error) = segment::write_zeroes(&*file, zeroes) {
                // On a disk that is nearly full, flushes need the room more.
                return disk.remove(SPARE).and(Err(error));
            }
            file.sync()?;
            pool.install(&mut pool.manifest.lock(), SPARE, &*file)?;
            Ok(true)
        })
    }

    /// Deletes the segments that are kept for reuse. On a disk that is nearly full nothing is
    /// prepared, so they would only take up the room that flushes need.
    pub fn delete_recycled(&self) -> Result<()> {
        let _preallocation_lock = self.0.preallocation_lock.lock();
        self.0.poison_on_error(|| self.0.delete_trimmed(0))
    }

    /// Drops the segments that lie wholly before `position`. No replay may be running.
    pub fn trim(&self, position: u64) -> Result<()> {
        let (pool, first) = (&self.0, BlockAddress::of(position).0.segment);
        let _preallocation_lock = pool.preallocation_lock.lock();
        let Some(digest) = pool.seed_digests.lock().get(&first).copied() else { return Ok(()) };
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
            pool.delete_trimmed(RECYCLED_MAX)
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
            has_read_failure: AtomicBool::new(false),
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
        self.first_unused.store(number + 1, SeqCst);
        self.reopen(number)
    }

    /// Opens once more a segment that has been taken. It waits for no preparer.
    pub fn reopen(&self, number: u32) -> Result<WalSegment> {
        let damaged = || Error::Corrupt { path: segment::path(number), at: 0 };
        WalSegment::open(&*self.disk, number)?.ok_or_else(damaged)
    }

    pub fn manifest(&self) -> WalManifest {
        self.manifest.lock().clone()
    }

    pub fn record_seed_digest(&self, boundary: FlushBoundary) {
        self.seed_digests.lock().insert(boundary.next.segment, boundary.digest);
    }

    /// A reader has failed.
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

    /// The files that are left of segments before the first.
    fn trimmed(&self) -> Result<Vec<u32>> {
        let first = self.manifest.lock().segments.start;
        Ok(segment::list(&*self.disk)?.into_iter().filter(|&number| number < first).collect())
    }

    fn delete_trimmed(&self, kept: usize) -> Result<()> {
        let trimmed = self.trimmed()?;
        let suspects = trimmed.partition_point(|&old| old < self.suspect_before.load(SeqCst));
        let mut unwanted = trimmed[..suspects].iter().chain(trimmed.iter().skip(suspects + kept));
        unwanted.try_for_each(|&old| self.disk.remove(&segment::path(old)))
    }

    /// Makes a blank file of full size the log's last segment.
    fn install(&self, manifest: &mut WalManifest, path: &str, file: &dyn File) -> Result<()> {
        let number = manifest.segments.end;
        WalSegmentHeader { number, size: self.segment_bytes }.write(file)?;
        file.sync()?;
        self.disk.rename(path, &segment::path(number))?;
        self.disk.sync_directory(DIRECTORY)?;
        let longer = WalManifest { segments: manifest.segments.start..number + 1, ..*manifest };
        self.save(manifest, longer)
    }

    fn save(&self, manifest: &mut WalManifest, new: WalManifest) -> Result<()> {
        new.write(&*self.disk)?;
        self.listed_end.store(new.segments.end, SeqCst);
        *manifest = new;
        Ok(())
    }
}
