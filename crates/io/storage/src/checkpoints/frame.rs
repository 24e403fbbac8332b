//! The format of a checkpoint file: a checksummed header, then one frame for each block.
//!
//! ```text
//! length 4 | end marker 1 | block | checksum 8
//! ```
//!
//! - The checksum also covers the file's number and the frame's offset, so a frame is valid in one
//!   place only.
//! - In a reused file it covers a secret *salt* too. Old rows lie beyond the last frame there, and a
//!   client could otherwise have forged the next frame inside one.
//! - The end marker is zero, except in the last frame of a checkpoint. There it is the base-2
//!   logarithm of the sector size, and the frame is padded to a sector boundary. A torn write of
//!   the next checkpoint then cannot damage one that was synced.

use bytes::{Buf, BufMut, Bytes};
use kore_model::RaftGroupId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{File, Result, checksummed};

/// The header is padded to the largest sector size, so that no frame shares a sector with it.
pub const HEADER_BYTES: u64 = 4096;
const PREFIX_BYTES: usize = 4 + 1;
const CHECKSUM_BYTES: usize = 8;

/// A boundary between two frames of a checkpoint file, from which a read can continue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPosition {
    /// The file's number. No two files have the same number while a store is open.
    pub file: u64,
    pub offset: u64,
}

/// A [`CheckpointPosition`] with its file's salt, which never leaves the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FramePosition {
    pub file: u64,
    pub offset: u64,
    pub salt: u64,
}

/// A frame that has been read and verified.
pub struct CheckpointFrame {
    pub block: Bytes,
    pub ends_checkpoint: bool,
    /// Where the next frame starts.
    pub next: FramePosition,
}

impl FramePosition {
    /// The position of the same file's first frame.
    pub fn start(self) -> Self {
        Self { offset: HEADER_BYTES, ..self }
    }

    fn checksum(self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.file.rotate_left(40) ^ self.offset ^ self.salt)
    }
}

/// The padded header of the file that `start` is in. A salt of zero is left out.
pub fn encode_header(group: RaftGroupId, start: FramePosition) -> Vec<u8> {
    let mut header = postcard::to_stdvec(&(group, start.file)).expect("numbers serialize");
    if start.salt != 0 {
        header.put_u64_le(start.salt);
    }
    let mut page = checksummed::encode(&header);
    page.resize(HEADER_BYTES as usize, 0);
    page
}

/// Returns the Raft group and the position of the first frame, from a header's verified contents.
pub fn decode_header(header: &[u8]) -> Option<(RaftGroupId, FramePosition)> {
    let ((group, file), mut rest) = postcard::take_from_bytes(header).ok()?;
    let salt = rest.try_get_u64_le().unwrap_or(0);
    Some((group, FramePosition { file, offset: HEADER_BYTES, salt }))
}

/// The size of the block's frame, without any padding.
pub fn len(block: &[u8]) -> usize {
    PREFIX_BYTES + block.len() + CHECKSUM_BYTES
}

/// Encodes the frame for `at` into `frame`, which has [`len`] bytes. For the last frame of a
/// checkpoint, `end_alignment` is the sector size.
pub fn encode(at: FramePosition, block: &[u8], end_alignment: Option<usize>, frame: &mut [u8]) {
    let (checked, checksum) = frame.split_at_mut(PREFIX_BYTES + block.len());
    let mut rest = &mut *checked;
    rest.put_u32_le(block.len().try_into().expect("a block is under 4 GiB"));
    rest.put_u8(end_alignment.map_or(0, |sector| sector.ilog2() as u8));
    rest.put_slice(block);
    checksum.copy_from_slice(&at.checksum(checked).to_le_bytes());
}

/// Reads the frame at `at`. Returns `None` unless it is valid and ends at or before `end`.
pub fn read(file: &dyn File, at: FramePosition, end: u64) -> Result<Option<CheckpointFrame>> {
    let prefix = file.read(at.offset, PREFIX_BYTES)?;
    let Ok([len @ .., end_marker @ 0..=12]) = <[u8; PREFIX_BYTES]>::try_from(prefix) else {
        return Ok(None);
    };
    let checked_len = PREFIX_BYTES + u32::from_le_bytes(len) as usize;
    let offset =
        (at.offset + (checked_len + CHECKSUM_BYTES) as u64).next_multiple_of(1 << end_marker);
    let next = FramePosition { offset, ..at };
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
