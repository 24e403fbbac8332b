//! A disk in memory that knows what has been synced, and misbehaves on request.
//!
//! It is as unkind as [`super`] allows, and deterministic: the same calls and seeds leave the same
//! bytes.

mod contents;
mod faults;
mod names;

use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::contents::{Contents, SECTOR_BYTES};
use self::faults::Faults;
use self::names::Names;
use super::{Disk, File, directory_of};
use crate::Result;

/// Clones are handles to one disk. For a disk of its own, see [`Self::copy`].
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    names: Arc<Mutex<Names>>,
    faults: Arc<Mutex<Faults>>,
}

#[derive(Debug)]
struct MemoryFile {
    path: String,
    contents: Arc<Mutex<Contents>>,
    faults: Arc<Mutex<Faults>>,
}

/// Power cuts and old disks.
impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// Cuts the power and restores it. Each unsynced sector is kept, lost or torn, and each
    /// unsynced change of name is kept or lost. Files that were open no longer reach the disk.
    pub fn crash(&self, seed: u64) {
        self.names.lock().crash(&mut ChaCha8Rng::seed_from_u64(seed));
        self.resume();
    }

    /// A separate disk that holds what this one would show to a reader now, all of it synced.
    pub fn copy(&self) -> Self {
        Self { names: Arc::new(Mutex::new(self.names.lock().copy())), faults: Arc::default() }
    }
}

/// Operations that fail.
impl MemoryDisk {
    /// While full, no file can be created, and each write stops halfway with [`crate::Error::Full`].
    pub fn set_full(&self, full: bool) {
        self.faults.lock().full = full;
    }

    /// The next write stops halfway, with [`crate::Error::Io`].
    pub fn fail_next_write(&self) {
        self.faults.lock().write = true;
    }

    /// The next sync fails. If it is a file's, the writes that it should have saved are lost.
    pub fn fail_next_sync(&self) {
        self.faults.lock().sync = true;
    }

    /// Lets `steps` more changes or syncs through. Later ones fail and do nothing, as if the
    /// process had died there. A flush within one segment is two steps: a write and a sync.
    pub fn halt_after(&self, steps: u64) {
        self.faults.lock().steps_left = Some(steps);
    }

    /// Undoes [`Self::halt_after`] and failures not yet met. Nothing is lost: the process died,
    /// but the power stayed on.
    pub fn resume(&self) {
        let mut faults = self.faults.lock();
        *faults = Faults { full: faults.full, ..Faults::default() };
    }
}

/// Damage, which is durable at once. Each method panics if there is no such file.
impl MemoryDisk {
    /// The path and size of every file, sorted.
    pub fn files(&self) -> Vec<(String, u64)> {
        let names = self.names.lock();
        names.iter().map(|(path, contents)| (path.clone(), contents.lock().size())).collect()
    }

    /// `bit` counts from the start of the file, and must be within it.
    pub fn flip_bit(&self, path: &str, bit: u64) {
        self.damage(path, |contents| contents.flip_bit(bit));
    }

    pub fn truncate(&self, path: &str, size: u64) {
        self.damage(path, |contents| contents.truncate(size));
    }

    pub fn delete(&self, path: &str) {
        self.names.lock().destroy(path).expect("the file to delete exists");
    }

    fn damage(&self, path: &str, harm: impl FnOnce(&mut Contents)) {
        harm(&mut self.names.lock().get(path).expect("the file to damage exists").lock());
    }
}

impl Disk for MemoryDisk {
    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }

    fn create(&self, path: &str) -> Result<Box<dyn File>> {
        self.faults.lock().step(path)?;
        self.faults.lock().room()?;
        self.names.lock().create(path);
        self.open(path)
    }

    fn open(&self, path: &str) -> Result<Box<dyn File>> {
        let contents = self.names.lock().get(path)?;
        Ok(Box::new(MemoryFile { path: path.into(), contents, faults: self.faults.clone() }))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        assert_eq!(directory_of(from), directory_of(to), "a rename stays in its directory");
        self.faults.lock().step(from)?;
        self.names.lock().rename(from, to)
    }

    fn remove(&self, path: &str) -> Result<()> {
        self.faults.lock().step(path)?;
        self.names.lock().remove(path)
    }

    /// Here a directory is no more than the start of its files' paths.
    fn create_directory(&self, directory: &str) -> Result<()> {
        self.faults.lock().step(directory)
    }

    fn list(&self, directory: &str) -> Result<Vec<String>> {
        let names = self.names.lock();
        let inside = names.iter().filter(|(path, _)| directory_of(path) == directory);
        Ok(inside.map(|(path, _)| path[directory.len()..].trim_start_matches('/').into()).collect())
    }

    fn sync_directory(&self, directory: &str) -> Result<()> {
        self.faults.lock().step(directory)?;
        self.faults.lock().sync(directory)?;
        self.names.lock().sync(directory);
        Ok(())
    }
}

impl File for MemoryFile {
    fn size(&self) -> Result<u64> {
        Ok(self.contents.lock().size())
    }

    fn resize(&self, size: u64) -> Result<()> {
        self.faults.lock().step(&self.path)?;
        self.contents.lock().resize(size as usize);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        Ok(self.contents.lock().read(offset as usize, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut faults = self.faults.lock();
        faults.step(&self.path)?;
        let outcome = faults.write(&self.path);
        let len = if outcome.is_ok() { bytes.len() } else { bytes.len() / 2 };
        self.contents.lock().write(offset as usize, &bytes[..len]);
        outcome
    }

    fn sync(&self) -> Result<()> {
        let mut faults = self.faults.lock();
        faults.step(&self.path)?;
        let mut contents = self.contents.lock();
        faults.sync(&self.path).inspect_err(|_| contents.lose_unsynced())?;
        contents.sync();
        Ok(())
    }
}
