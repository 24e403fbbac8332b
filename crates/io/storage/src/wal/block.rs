//! A block of the log: 512 bytes that can be verified on their own.
//!
//! ```text
//! payload 492 | first block 4 | blocks 4 | synced 4 | digest 4 | checksum 4
//! ```
//!
//! - The checksum covers the block's address, so a block is valid in one place only.
//! - A chunk's bytes never lie where a trailer does, so no client can forge a block.
//! - Positions count payload alone, so a chunk's are consecutive however many blocks it spans.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const BLOCK_BYTES: usize = 512;
pub const PAYLOAD_BYTES: usize = 492;
const CHECKED_BYTES: usize = BLOCK_BYTES - 4;

/// A block's segment, and its index in that segment's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockAddress {
    pub segment: u32,
    pub block: u32,
}

/// Describes the flush that wrote a block. All blocks of a flush have the same trailer, apart from
/// the checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockTrailer {
    /// The flush's first block.
    pub first: u32,
    /// How many blocks the flush has.
    pub blocks: u32,
    /// The log was synced up to this block when the flush began. It equals `first` unless flushes
    /// overlapped.
    pub synced: u32,
    /// A hash of this flush's payloads, chained with the digest of the previous flush.
    pub digest: u32,
}

impl BlockAddress {
    /// The block that holds `position`, and how far into its payload that is.
    pub fn of(position: u64) -> (Self, usize) {
        let (segment, within) = ((position >> 32) as u32, position as u32 as usize);
        (Self { segment, block: (within / PAYLOAD_BYTES) as u32 }, within % PAYLOAD_BYTES)
    }

    /// The log position of the first byte of its payload.
    pub fn position(self) -> u64 {
        (u64::from(self.segment) << 32) + u64::from(self.block) * PAYLOAD_BYTES as u64
    }

    /// Its byte offset in the segment's file.
    pub fn offset(self) -> u64 {
        u64::from(self.block) * BLOCK_BYTES as u64
    }

    pub fn plus(self, blocks: u32) -> Self {
        Self { block: self.block + blocks, ..self }
    }
}

impl BlockTrailer {
    /// Writes the trailer and the checksum into `block`. The payload must be in place, and `hash`
    /// must be its [`hash`].
    pub fn write_to(self, address: BlockAddress, hash: u64, block: &mut [u8]) {
        let mut bytes = &mut block[PAYLOAD_BYTES..];
        bytes.put_u32_le(self.first);
        bytes.put_u32_le(self.blocks);
        bytes.put_u32_le(self.synced);
        bytes.put_u32_le(self.digest);
        let checksum = checksum(address, hash, block);
        block[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Returns the block's trailer, or `None` unless the block is valid and was written for
    /// `address`.
    pub fn verify(address: BlockAddress, block: &[u8]) -> Option<Self> {
        let mut bytes = block.get(PAYLOAD_BYTES..BLOCK_BYTES)?;
        let (first, blocks) = (bytes.get_u32_le(), bytes.get_u32_le());
        let trailer =
            Self { first, blocks, synced: bytes.get_u32_le(), digest: bytes.get_u32_le() };
        (blocks != 0 && bytes.get_u32_le() == checksum(address, hash(block), block))
            .then_some(trailer)
    }
}

/// Hashes a block's payload. The result goes into both the block's checksum and its flush's digest.
pub fn hash(block: &[u8]) -> u64 {
    xxh3_64(&block[..PAYLOAD_BYTES])
}

fn checksum(address: BlockAddress, hash: u64, block: &[u8]) -> u32 {
    let with_trailer = xxh3_64_with_seed(&block[PAYLOAD_BYTES..CHECKED_BYTES], hash);
    xxh3_64_with_seed(&with_trailer.to_le_bytes(), address.position()) as u32
}
