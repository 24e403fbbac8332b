//! One file of a memory disk: its bytes, and how to undo what has not been synced.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use rand::Rng;

pub const SECTOR_BYTES: usize = 512;

/// A file's bytes, with an undo log of the changes since its last sync.
#[derive(Default)]
pub struct FileContents {
    bytes: Vec<u8>,
    synced_len: usize,
    /// The undo log, oldest first. A sector appears once for each time that it was changed.
    unsynced: Vec<Overwritten>,
    /// What the device has in place of the sectors that a failed sync has left in the page cache.
    only_cached: BTreeMap<usize, [u8; SECTOR_BYTES]>,
    /// The sectors that cannot be read, by their offsets.
    bad: BTreeMap<usize, BadSector>,
}

/// What becomes of an unreadable sector when it is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadSector {
    /// The device puts a spare sector in its place, as most do.
    Remapped,
    /// The write seems to succeed, and the sector stays unreadable for as long as the file has it.
    Permanent,
}

/// The contents of one sector before an unsynced change.
struct Overwritten {
    start: usize,
    old: [u8; SECTOR_BYTES],
}

impl FileContents {
    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn read(&self, offset: usize, buffer: &mut [u8]) -> usize {
        let rest = self.bytes.get(offset..).unwrap_or_default();
        let len = rest.len().min(buffer.len());
        buffer[..len].copy_from_slice(&rest[..len]);
        len
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        let range = offset..offset + bytes.len();
        self.save_old_sectors(range.clone());
        self.bad.retain(|start, kind| *kind == BadSector::Permanent || !range.contains(start));
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        self.bytes[range].copy_from_slice(bytes);
    }

    pub fn resize(&mut self, len: usize) {
        self.save_old_sectors(len..self.bytes.len());
        self.bad.retain(|&start, _| start < len);
        self.bytes.resize(len, 0);
    }

    pub fn sync(&mut self) {
        self.synced_len = self.bytes.len();
        self.unsynced.clear();
    }

    pub fn lose_unsynced(&mut self) {
        self.resolve_unsynced(self.synced_len, |sector, old| {
            sector.copy_from_slice(&old[..sector.len()])
        });
    }

    /// Takes the unsynced writes for saved, though they are only in the page cache.
    pub fn leave_unsynced_in_cache(&mut self) {
        for Overwritten { start, old } in self.unsynced.drain(..) {
            self.only_cached.entry(start).or_insert(old);
        }
    }

    pub fn drop_cached(&mut self, from: usize) {
        for (start, old) in self.only_cached.split_off(&from) {
            self.bytes.iter_mut().skip(start).zip(old).for_each(|(byte, old)| *byte = old);
        }
    }

    /// Simulates a power cut. Each unsynced change survives with probability `survival`, and is
    /// otherwise lost, torn or replaced by garbage.
    pub fn crash(&mut self, survival: f64, rng: &mut impl Rng) {
        self.drop_cached(0);
        let len = if rng.random_bool(survival) { self.bytes.len() } else { self.synced_len };
        self.resolve_unsynced(len, |sector, old| {
            if rng.random_bool(survival) {
                return;
            }
            let (len, tear) = (sector.len(), rng.random_range(0..sector.len()));
            match rng.random_range(0..8) {
                0 => rng.fill(sector),
                1 => sector[tear..].copy_from_slice(&old[tear..len]),
                _ => sector.copy_from_slice(&old[..len]),
            }
        });
    }

    pub fn copy(&self) -> Self {
        let (bytes, bad) = (self.bytes.clone(), self.bad.clone());
        Self { synced_len: bytes.len(), bytes, bad, ..Self::default() }
    }

    pub fn break_sector(&mut self, offset: usize, kind: BadSector) {
        self.bad.insert(offset / SECTOR_BYTES * SECTOR_BYTES, kind);
    }

    pub fn remap_bad_sectors(&mut self) {
        for start in std::mem::take(&mut self.bad).into_keys() {
            self.bytes.iter_mut().skip(start).take(SECTOR_BYTES).for_each(|byte| *byte = 0);
        }
    }

    /// Whether a read of these bytes would meet a bad sector.
    pub fn fails_read(&self, offset: usize, len: usize) -> bool {
        let end = self.bytes.len().min(offset + len);
        offset < end && self.bad.keys().any(|&start| start < end && offset < start + SECTOR_BYTES)
    }

    /// Whether a write would cover only part of a bad sector, and so have to read the rest.
    pub fn fails_write(&self, offset: usize, len: usize) -> bool {
        let is_split = |start: usize, at: usize| start < at && at < start + SECTOR_BYTES;
        self.bad.keys().any(|&start| is_split(start, offset) || is_split(start, offset + len))
    }

    pub fn flip_bit(&mut self, bit: u64) {
        self.bytes[(bit / 8) as usize] ^= 1 << (bit % 8);
    }

    pub fn truncate(&mut self, size: u64) {
        self.bytes.truncate(size as usize);
        self.synced_len = self.synced_len.min(self.bytes.len());
    }

    fn save_old_sectors(&mut self, range: Range<usize>) {
        if range.is_empty() {
            return;
        }
        for start in (range.start / SECTOR_BYTES * SECTOR_BYTES..range.end).step_by(SECTOR_BYTES) {
            let mut old = [0; SECTOR_BYTES];
            self.read(start, &mut old);
            let old = self.only_cached.remove(&start).unwrap_or(old);
            self.unsynced.push(Overwritten { start, old });
        }
    }

    /// Sets the file's length, and lets `resolve` decide each unsynced change, newest first. It is
    /// given the sector and its earlier contents. The result counts as synced.
    fn resolve_unsynced(&mut self, len: usize, mut resolve: impl FnMut(&mut [u8], &[u8])) {
        self.bytes.resize(len, 0);
        self.bad.retain(|&start, _| start < len);
        for Overwritten { start, old } in self.unsynced.iter().rev().filter(|o| o.start < len) {
            resolve(&mut self.bytes[*start..len.min(start + SECTOR_BYTES)], old);
        }
        self.sync();
    }
}

impl fmt::Debug for FileContents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes, {} sectors unsynced", self.bytes.len(), self.unsynced.len())
    }
}
