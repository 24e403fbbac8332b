//! Makes new segments: ahead of need if a thread calls [`WalPreallocator::preallocate`], else on the spot.
//!
//! A prepared segment has been written all over, so syncing a flush in it changes no metadata. It
//! is a trimmed one if there is any, whose blocks are void under a new number, and else is filled
//! with zeroes. One made on the spot is just as safe, and its flushes are slower.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::block::Address;
use super::manifest::Manifest;
use super::scan::Cursor;
use super::segment::{self, DIRECTORY, HEADER_BYTES, Header, Segment};
use crate::{Disk, Error, File, Result};

const SPARE: &str = "wal/spare";
pub const DRAFT: &str = "wal/draft";

/// Trimmed segments that are kept for reuse. Trimming comes in steps, and this evens them out.
const RECYCLED_MAX: usize = 8;

/// For each segment, the digest of the flush before its first.
pub type Openings = BTreeMap<u32, u32>;

/// What a log shares with its preparers.
#[derive(Debug)]
pub struct Supply {
    pub disk: Arc<dyn Disk>,
    segment_bytes: u64,
    /// Held while it is written, but never while zeroes are.
    manifest: Mutex<Manifest>,
    openings: Mutex<Openings>,
    /// Held by the one who is writing zeroes, or trimming.
    spare: Mutex<()>,
    /// The first segment that the log has not begun to use.
    unused: AtomicU32,
    /// The manifest lists all before this, and need not be waited for to say so.
    listed: AtomicU32,
    /// The position before which all is synced.
    pub end: AtomicU64,
    pub has_decayed: AtomicBool,
    /// The segments before this one were in the log when a read failed, so none is reused.
    suspect_before: AtomicU32,
    poisoned: AtomicBool,
}

/// Prepares and trims segments for a [`super::Wal`], from another thread.
#[derive(Clone, Debug)]
pub struct WalPreallocator(pub(super) Arc<Supply>);

impl WalPreallocator {
    /// Makes the next segment ready, and says whether there was anything to do. If not, it
    /// returns at once, so call it every few milliseconds. After [`Error::Full`], wait longer.
    pub fn preallocate(&self) -> Result<bool> {
        self.preallocate_up_to(1)
    }

    /// The same, but it makes one more as long as fewer than `spares` are ready.
    pub fn preallocate_up_to(&self, spares: u32) -> Result<bool> {
        let supply = &self.0;
        let _spare = supply.spare.lock();
        let (unused, listed) = (supply.unused.load(SeqCst), supply.listed.load(SeqCst));
        if listed >= unused + spares {
            return Ok(false);
        }
        supply.guard(|| {
            let disk = &supply.disk;
            if let Some(&old) = supply.trimmed()?.first() {
                disk.rename(&segment::path(old), SPARE)?;
                let file = disk.open(SPARE)?;
                file.resize(supply.segment_bytes)?;
                supply.install(&mut supply.manifest.lock(), SPARE, &*file)?;
                return Ok(true);
            }
            disk.create(SPARE)?.resize(supply.segment_bytes)?;
            let file = disk.open_direct(SPARE)?;
            // Zeroes double what the disk has to take, so a busy log that has run out gets none.
            let is_pressed = spares > 1 && listed == unused;
            let zeroes = 0..if is_pressed { 0 } else { supply.segment_bytes };
            if let Err(error) = segment::write_zeroes(&*file, zeroes) {
                // On a disk that is nearly full, flushes need the room more.
                return disk.remove(SPARE).and(Err(error));
            }
            file.sync()?;
            supply.install(&mut supply.manifest.lock(), SPARE, &*file)?;
            Ok(true)
        })
    }

    /// Deletes the segments that are kept for reuse. On a disk that is nearly full nothing is
    /// prepared, so they would only take up the room that flushes need.
    pub fn delete_recycled(&self) -> Result<()> {
        let _spare = self.0.spare.lock();
        self.0.guard(|| self.0.delete_trimmed(0))
    }

    /// Drops the segments that lie wholly before `position`. No replay may be running.
    pub fn trim(&self, position: u64) -> Result<()> {
        let (supply, first) = (&self.0, Address::of(position).0.segment);
        let _spare = supply.spare.lock();
        let Some(digest) = supply.openings.lock().get(&first).copied() else { return Ok(()) };
        supply.guard(|| {
            let mut manifest = supply.manifest.lock();
            if first <= manifest.segments.start {
                return Ok(());
            }
            let shorter = Manifest { segments: first..manifest.segments.end, digest, ..*manifest };
            supply.save(&mut manifest, shorter)?;
            drop(manifest);
            supply.openings.lock().retain(|&number, _| number > first);
            supply.delete_trimmed(RECYCLED_MAX)
        })
    }
}

impl Supply {
    pub fn new(
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        manifest: Manifest,
        openings: Openings,
        tail: Address,
    ) -> Self {
        let unused = manifest.segments.end.min(tail.segment + 1);
        Self {
            disk,
            segment_bytes: segment_bytes.next_multiple_of(HEADER_BYTES as u64)
                + HEADER_BYTES as u64,
            listed: AtomicU32::new(manifest.segments.end),
            manifest: Mutex::new(manifest),
            openings: Mutex::new(openings),
            spare: Mutex::new(()),
            unused: AtomicU32::new(unused),
            end: AtomicU64::new(tail.position()),
            has_decayed: AtomicBool::new(false),
            suspect_before: AtomicU32::new(0),
            poisoned: AtomicBool::new(false),
        }
    }

    /// Runs `work` unless the log is poisoned. Any error but a full disk poisons it.
    pub fn guard<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.poisoned.load(SeqCst) {
            return Err(Error::Poisoned);
        }
        work().inspect_err(|error| {
            self.poisoned.fetch_or(!matches!(error, Error::Full), SeqCst);
        })
    }

    /// Opens a segment for flushes, making it first if need be.
    pub fn take(&self, number: u32) -> Result<Segment> {
        if number >= self.listed.load(SeqCst)
            && let mut manifest = self.manifest.lock()
            && number == manifest.segments.end
        {
            let file = self.disk.create(DRAFT)?;
            file.resize(self.segment_bytes)?;
            self.install(&mut manifest, DRAFT, &*file)?;
        }
        self.unused.store(number + 1, SeqCst);
        self.reopen(number)
    }

    /// Opens once more a segment that has been taken. It waits for no preparer.
    pub fn reopen(&self, number: u32) -> Result<Segment> {
        let damaged = || Error::Corrupt { path: segment::path(number), at: 0 };
        Segment::open(&*self.disk, number)?.ok_or_else(damaged)
    }

    pub fn manifest(&self) -> Manifest {
        self.manifest.lock().clone()
    }

    pub fn note_opening(&self, opening: Cursor) {
        self.openings.lock().insert(opening.next.segment, opening.digest);
    }

    /// A reader has failed.
    pub fn note_decay(&self) {
        self.suspect_before.fetch_max(self.listed.load(SeqCst), SeqCst);
        self.has_decayed.store(true, SeqCst);
    }

    pub fn is_damaged(&self) -> bool {
        self.manifest.lock().damaged
    }

    pub fn forget_damage(&self) -> Result<()> {
        let mut manifest = self.manifest.lock();
        let repaired = Manifest { damaged: false, ..manifest.clone() };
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
    fn install(&self, manifest: &mut Manifest, path: &str, file: &dyn File) -> Result<()> {
        let number = manifest.segments.end;
        Header { number, size: self.segment_bytes }.write(file)?;
        file.sync()?;
        self.disk.rename(path, &segment::path(number))?;
        self.disk.sync_directory(DIRECTORY)?;
        let longer = Manifest { segments: manifest.segments.start..number + 1, ..*manifest };
        self.save(manifest, longer)
    }

    fn save(&self, manifest: &mut Manifest, new: Manifest) -> Result<()> {
        new.write(&*self.disk)?;
        self.listed.store(new.segments.end, SeqCst);
        *manifest = new;
        Ok(())
    }
}
