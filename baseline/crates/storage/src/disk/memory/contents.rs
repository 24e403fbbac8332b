//! One file of a memory disk: its bytes, and how to undo what has not been synced.

use std::fmt;
use std::ops::Range;

use rand::Rng;

pub const SECTOR_BYTES: usize = 512;

#[derive(Default)]
pub struct Contents {
    bytes: Vec<u8>,
    synced_len: usize,
    /// Oldest first. A sector comes once for each time that it was changed.
    unsynced: Vec<Overwritten>,
}

struct Overwritten {
    start: usize,
    old: [u8; SECTOR_BYTES],
}

impl Contents {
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
        self.remember(range.clone());
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        self.bytes[range].copy_from_slice(bytes);
    }

    pub fn resize(&mut self, len: usize) {
        self.remember(len..self.bytes.len());
        self.bytes.resize(len, 0);
    }

    pub fn sync(&mut self) {
        self.synced_len = self.bytes.len();
        self.unsynced.clear();
    }

    pub fn lose_unsynced(&mut self) {
        self.settle(self.synced_len, |sector, old| sector.copy_from_slice(&old[..sector.len()]));
    }

    /// Each unsynced change survives with the chance `survival`.
    pub fn crash(&mut self, survival: f64, rng: &mut impl Rng) {
        let len = if rng.random_bool(survival) { self.bytes.len() } else { self.synced_len };
        self.settle(len, |sector, old| {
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
        Self { bytes: self.bytes.clone(), synced_len: self.bytes.len(), unsynced: Vec::new() }
    }

    pub fn flip_bit(&mut self, bit: u64) {
        self.bytes[(bit / 8) as usize] ^= 1 << (bit % 8);
    }

    pub fn truncate(&mut self, size: u64) {
        self.bytes.truncate(size as usize);
        self.synced_len = self.synced_len.min(self.bytes.len());
    }

    fn remember(&mut self, range: Range<usize>) {
        if range.is_empty() {
            return;
        }
        for start in (range.start / SECTOR_BYTES * SECTOR_BYTES..range.end).step_by(SECTOR_BYTES) {
            let mut old = [0; SECTOR_BYTES];
            self.read(start, &mut old);
            self.unsynced.push(Overwritten { start, old });
        }
    }

    /// Gives the file the length `len`, and each unsynced change its `fate`, newest first.
    fn settle(&mut self, len: usize, mut fate: impl FnMut(&mut [u8], &[u8])) {
        self.bytes.resize(len, 0);
        for Overwritten { start, old } in self.unsynced.iter().rev().filter(|o| o.start < len) {
            fate(&mut self.bytes[*start..len.min(start + SECTOR_BYTES)], old);
        }
        self.sync();
    }
}

impl fmt::Debug for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes, {} sectors unsynced", self.bytes.len(), self.unsynced.len())
    }
}
