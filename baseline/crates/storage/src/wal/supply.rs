//! Makes new segments: ahead of need if a thread calls [`Preparer::prepare`], else on the spot.
//!
//! A prepared segment is full of written zeroes, so syncing a flush in it changes no metadata.
//! One made on the spot is just as safe, and its flushes are slower.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use parking_lot::Mutex;

use super::manifest::Manifest;
use super::segment::{self, DIRECTORY, HEADER_BYTES, Header, Segment};
use crate::{Disk, Error, File, Result};

const SPARE: &str = "wal/spare";
const DRAFT: &str = "wal/draft";

/// What a log shares with its preparers.
#[derive(Debug)]
pub struct Supply {
    pub disk: Arc<dyn Disk>,
    segment_bytes: u64,
    /// Held while it is written, but never while zeroes are.
    manifest: Mutex<Manifest>,
    /// Held by the one who is writing zeroes.
    spare: Mutex<()>,
    /// The first segment that the log has not begun to use.
    unused: AtomicU32,
    poisoned: AtomicBool,
}

/// Prepares segments for a [`super::Wal`], from another thread.
#[derive(Clone, Debug)]
pub struct Preparer(pub(super) Arc<Supply>);

impl Preparer {
    /// Makes the next segment ready, and says whether there was anything to do. If not, it
    /// returns at once, so call it every few milliseconds. After [`Error::Full`], wait longer.
    pub fn prepare(&self) -> Result<bool> {
        let supply = &self.0;
        let _spare = supply.spare.lock();
        if supply.manifest.lock().segments.end > supply.unused.load(SeqCst) {
            return Ok(false);
        }
        supply.guard(|| {
            let disk = &supply.disk;
            disk.create(SPARE)?.resize(supply.segment_bytes)?;
            let file = disk.open_direct(SPARE)?;
            if let Err(error) = segment::write_zeroes(&*file, 0..supply.segment_bytes) {
                // On a disk that is nearly full, flushes need the room more.
                return disk.remove(SPARE).and(Err(error));
            }
            file.sync()?;
            supply.install(&mut supply.manifest.lock(), SPARE, &*file)?;
            Ok(true)
        })
    }
}

impl Supply {
    pub fn new(disk: Arc<dyn Disk>, segment_bytes: u64, manifest: Manifest, tail: u32) -> Self {
        let unused = manifest.segments.end.min(tail + 1);
        Self {
            disk,
            segment_bytes: segment_bytes.next_multiple_of(HEADER_BYTES as u64)
                + HEADER_BYTES as u64,
            manifest: Mutex::new(manifest),
            spare: Mutex::new(()),
            unused: AtomicU32::new(unused),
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
        let mut manifest = self.manifest.lock();
        if number == manifest.segments.end {
            let file = self.disk.create(DRAFT)?;
            file.resize(self.segment_bytes)?;
            self.install(&mut manifest, DRAFT, &*file)?;
        }
        self.unused.store(number + 1, SeqCst);
        let damaged = || Error::Corrupt { path: segment::path(number), at: 0 };
        Segment::open(&*self.disk, number)?.ok_or_else(damaged)
    }

    pub fn is_damaged(&self) -> bool {
        self.manifest.lock().damaged
    }

    pub fn forget_damage(&self) -> Result<()> {
        let mut manifest = self.manifest.lock();
        let repaired = Manifest { damaged: false, ..manifest.clone() };
        self.save(&mut manifest, repaired)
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
        *manifest = new;
        Ok(())
    }
}
