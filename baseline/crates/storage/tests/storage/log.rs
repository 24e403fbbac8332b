//! A log on a memory disk, and what it has promised to keep.

use std::sync::Arc;

use bytes::Bytes;
use kore_storage::{MemoryDisk, Result, Wal, WalConfig};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Eight blocks to a segment.
pub const TINY: WalConfig = WalConfig { segment_bytes: 4096 };
pub const HEADER_BYTES: u64 = 4096;

pub fn open(disk: &MemoryDisk) -> Result<Wal> {
    Wal::open(Arc::new(disk.clone()), TINY)
}

pub fn replay(wal: &Wal) -> Vec<(u64, Bytes)> {
    wal.replay().collect::<Result<_>>().unwrap()
}

pub fn segment(number: u64) -> String {
    format!("wal/{number:010}.wal")
}

pub fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes.into()
}

/// Chunks that are empty, that end near the end of a block, and that are larger than a segment.
pub fn chunks() -> impl Strategy<Value = Vec<Bytes>> {
    let len =
        prop_oneof![3 => 0..40_usize, 3 => 480..500_usize, 2 => 0..2000_usize, 1 => 0..9000_usize];
    let chunk = (any::<u64>(), len).prop_map(|(seed, len)| noise(seed, len));
    proptest::collection::vec(chunk, 1..4)
}

/// Flushes, and adds to `kept` what was acknowledged.
pub fn flush(wal: &mut Wal, chunks: &[Bytes], kept: &mut Vec<(u64, Bytes)>) -> Result<()> {
    kept.extend(wal.flush(chunks)?.into_iter().zip(chunks.to_vec()));
    Ok(())
}

/// A log of `count` flushes that take two blocks each, and so lie four to a segment.
pub fn filled(count: u64) -> (MemoryDisk, Vec<(u64, Bytes)>) {
    let (disk, mut kept) = (MemoryDisk::new(), Vec::new());
    let mut wal = open(&disk).unwrap();
    (0..count).for_each(|seed| flush(&mut wal, &[noise(seed, 600)], &mut kept).unwrap());
    (disk, kept)
}
