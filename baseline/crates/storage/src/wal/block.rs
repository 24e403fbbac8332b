//! The log's unit: 512 bytes that can be verified alone.
//!
//! ```text
//! payload 496 | flush's first block 4 | flush's blocks 4 | flush's digest 4 | checksum 4
//! ```
//!
//! - The checksum covers the block's address, so a block is valid in one place only.
//! - A chunk's bytes never lie where a trailer does, so no client can forge a block.
//! - Positions count payload alone, so a chunk's are consecutive however many blocks it spans.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const BLOCK_BYTES: usize = 512;
pub const PAYLOAD_BYTES: usize = 496;
const CHECKED_BYTES: usize = BLOCK_BYTES - 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    pub segment: u32,
    pub block: u32,
}

/// What every block says of the flush that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub first: u32,
    pub blocks: u32,
    /// Of this flush's chunks and of all before them.
    pub digest: u32,
}

impl Address {
    /// The block that holds `position`, and how far into its payload that is.
    pub fn of(position: u64) -> (Self, usize) {
        let (segment, within) = ((position >> 32) as u32, position as u32 as usize);
        (Self { segment, block: (within / PAYLOAD_BYTES) as u32 }, within % PAYLOAD_BYTES)
    }

    /// Of the first byte of its payload.
    pub fn position(self) -> u64 {
        (u64::from(self.segment) << 32) + u64::from(self.block) * PAYLOAD_BYTES as u64
    }

    /// In its segment's file.
    pub fn offset(self) -> u64 {
        u64::from(self.block) * BLOCK_BYTES as u64
    }

    pub fn plus(self, blocks: u32) -> Self {
        Self { block: self.block + blocks, ..self }
    }
}

impl Stamp {
    /// Fills in the trailer of a block whose payload is in place.
    pub fn seal(self, address: Address, block: &mut [u8]) {
        let mut trailer = &mut block[PAYLOAD_BYTES..];
        trailer.put_u32_le(self.first);
        trailer.put_u32_le(self.blocks);
        trailer.put_u32_le(self.digest);
        let checksum = checksum(address, block);
        block[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    }

    /// `None` unless this is a whole block that was written for `address`.
    pub fn verify(address: Address, block: &[u8]) -> Option<Self> {
        let mut trailer = block.get(PAYLOAD_BYTES..BLOCK_BYTES)?;
        let (first, blocks) = (trailer.get_u32_le(), trailer.get_u32_le());
        let stamp = Self { first, blocks, digest: trailer.get_u32_le() };
        (blocks != 0 && trailer.get_u32_le() == checksum(address, block)).then_some(stamp)
    }
}

fn checksum(address: Address, block: &[u8]) -> u32 {
    // In two stages, because seeding is cheap only for short inputs.
    let contents = xxh3_64(&block[..CHECKED_BYTES]);
    xxh3_64_with_seed(&contents.to_le_bytes(), address.position()) as u32
}
