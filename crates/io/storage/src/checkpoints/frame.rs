//! A checkpoint file: a sealed header, then frames.
//!
//! ```text
//! length 4 | seal 1 | block | checksum 8
//! ```
//!
//! The checksum covers the file's number and the frame's offset, so a frame is valid in one
//! place only. A frame that ends a checkpoint has, for `end_alignment`, the logarithm of the sector size,
//! and the next starts on a new sector: a torn write then cannot harm what was synced.

use bytes::{BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{File, Result};

/// The header has the largest sector to itself.
pub const HEADER_BYTES: u64 = 4096;
const PREFIX_BYTES: usize = 4 + 1;
const CHECKSUM_BYTES: usize = 8;

/// Between two frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPosition {
    /// No two files have the same number while a store is open.
    pub file: u64,
    pub offset: u64,
}

pub struct CheckpointFrame {
    pub block: Bytes,
    pub ends_checkpoint: bool,
    pub next: CheckpointPosition,
}

impl CheckpointPosition {
    pub(super) fn start(file: u64) -> Self {
        Self { file, offset: HEADER_BYTES }
    }

    fn checksum(self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.file.rotate_left(40) ^ self.offset)
    }
}

/// Returns the place after the frame. A seal is given the size of a sector.
pub fn write(
    file: &dyn File,
    at: CheckpointPosition,
    block: &[u8],
    end_alignment: Option<usize>,
) -> Result<CheckpointPosition> {
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + block.len() + CHECKSUM_BYTES);
    bytes.put_u32_le(block.len().try_into().expect("a block is under 4 GiB"));
    bytes.put_u8(end_alignment.map_or(0, |sector| sector.ilog2() as u8));
    bytes.put_slice(block);
    bytes.put_u64_le(at.checksum(&bytes));
    let end = (at.offset + bytes.len() as u64).next_multiple_of(end_alignment.unwrap_or(1) as u64);
    bytes.resize((end - at.offset) as usize, 0);
    file.write_at(at.offset, &bytes)?;
    Ok(CheckpointPosition { offset: end, ..at })
}

/// `None` unless a sound frame starts there and ends by `end`.
pub fn read(file: &dyn File, at: CheckpointPosition, end: u64) -> Result<Option<CheckpointFrame>> {
    let prefix = file.read(at.offset, PREFIX_BYTES)?;
    let Ok([len @ .., end_marker @ 0..=12]) = <[u8; PREFIX_BYTES]>::try_from(prefix) else {
        return Ok(None);
    };
    let checked_len = PREFIX_BYTES + u32::from_le_bytes(len) as usize;
    let offset =
        (at.offset + (checked_len + CHECKSUM_BYTES) as u64).next_multiple_of(1 << end_marker);
    let next = CheckpointPosition { offset, ..at };
    if next.offset > end {
        return Ok(None);
    }
    let bytes = Bytes::from(file.read(at.offset, checked_len + CHECKSUM_BYTES)?);
    let is_valid = bytes
        .split_at_checked(checked_len)
        .is_some_and(|(body, checksum)| checksum == at.checksum(body).to_le_bytes());
    let frame = || CheckpointFrame {
        block: bytes.slice(PREFIX_BYTES..checked_len),
        ends_checkpoint: end_marker > 0,
        next,
    };
    Ok(is_valid.then(frame))
}
