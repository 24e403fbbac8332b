//! A checkpoint file: a sealed header, then frames.
//!
//! ```text
//! length 4 | ends a checkpoint 1 | block | checksum 8
//! ```
//!
//! The checksum covers the file's number and the frame's offset, so a frame is valid in one
//! place only.

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{File, Result};

/// The header has the largest sector to itself.
pub const HEADER_BYTES: u64 = 4096;
const PREFIX_BYTES: usize = 4 + 1;
const CHECKSUM_BYTES: usize = 8;

/// Between two frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// No two files have the same number while a store is open.
    pub file: u64,
    pub offset: u64,
}

pub struct Frame {
    pub block: Bytes,
    pub is_seal: bool,
    pub next: Place,
}

impl Place {
    pub(super) fn start(file: u64) -> Self {
        Self { file, offset: HEADER_BYTES }
    }

    fn checksum(self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.file.rotate_left(40) ^ self.offset)
    }
}

/// Returns the place after the frame.
pub fn write(file: &dyn File, at: Place, block: &[u8], is_seal: bool) -> Result<Place> {
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + block.len() + CHECKSUM_BYTES);
    bytes.put_u32_le(block.len().try_into().expect("a block is under 4 GiB"));
    bytes.put_u8(is_seal.into());
    bytes.put_slice(block);
    bytes.put_u64_le(at.checksum(&bytes));
    file.write_at(at.offset, &bytes)?;
    Ok(Place { offset: at.offset + bytes.len() as u64, ..at })
}

/// `None` unless a sound frame starts there and ends by `end`.
pub fn read(file: &dyn File, at: Place, end: u64) -> Result<Option<Frame>> {
    let Ok(len) = file.read(at.offset, 4)?.as_slice().try_get_u32_le() else { return Ok(None) };
    let checked = PREFIX_BYTES + len as usize;
    let next = Place { offset: at.offset + (checked + CHECKSUM_BYTES) as u64, ..at };
    if next.offset > end {
        return Ok(None);
    }
    let bytes = Bytes::from(file.read(at.offset, checked + CHECKSUM_BYTES)?);
    let is_sound = bytes
        .split_at_checked(checked)
        .is_some_and(|(body, checksum)| checksum == at.checksum(body).to_le_bytes());
    let frame =
        || Frame { block: bytes.slice(PREFIX_BYTES..checked), is_seal: bytes[4] == 1, next };
    Ok(is_sound.then(frame))
}
