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
//! - The last frame of a promotion is padded likewise. Its marker also has [`DROP_FLAG`], and its block
//!   is followed by a [`SegmentDrop`].

use bytes::{Buf, BufMut, Bytes};
use kore_model::RaftGroupId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{File, Result, checksummed};

/// The header is padded to the largest sector size, so that no frame shares a sector with it.
pub const HEADER_BYTES: u64 = 4096;
const PREFIX_BYTES: usize = 4 + 1;
const CHECKSUM_BYTES: usize = 8;
const DROP_FLAG: u8 = 0x80;
const DROP_BYTES: usize = 4 * 8;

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
    /// That of the frame before it, or zero.
    pub last_checksum: u64,
}

/// Names the end of one checkpoint. Another that was later written in its place has another checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameLink([u64; 3]);

/// What a frame ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameEnd {
    None,
    Checkpoint,
    Drop(SegmentDrop),
}

/// Says that the base has taken the place of the oldest segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentDrop {
    /// The number of the first segment that stays.
    pub first: u64,
    /// The first checkpoint that is whole without the others.
    pub needs: FrameLink,
}

/// What a file's header holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileHeader {
    pub group: RaftGroupId,
    /// The position of the first frame.
    pub start: FramePosition,
    /// In a segment: the checkpoint that it follows.
    pub after: Option<FrameLink>,
}

/// A frame that has been read and verified.
pub struct CheckpointFrame {
    pub block: Bytes,
    pub end: FrameEnd,
    /// Where the next frame starts.
    pub next: FramePosition,
}

impl FramePosition {
    /// The position of the same file's first frame.
    pub fn start(self) -> Self {
        Self { offset: HEADER_BYTES, last_checksum: 0, ..self }
    }

    pub fn is_start(self) -> bool {
        self.offset == HEADER_BYTES
    }

    pub fn link(self) -> FrameLink {
        FrameLink([self.file, self.offset, self.last_checksum])
    }

    fn checksum(self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.file.rotate_left(40) ^ self.offset ^ self.salt)
    }
}

impl FrameLink {
    fn put(self, out: &mut impl BufMut) {
        self.0.into_iter().for_each(|number| out.put_u64_le(number));
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let mut next = || bytes.try_get_u64_le().ok();
        Some(Self([next()?, next()?, next()?]))
    }
}

/// The padded header of the file that `start` is in. A base leaves out a salt of zero.
pub fn encode_header(
    group: RaftGroupId,
    start: FramePosition,
    after: Option<FrameLink>,
) -> Vec<u8> {
    let mut header = postcard::to_stdvec(&(group, start.file)).expect("numbers serialize");
    if start.salt != 0 || after.is_some() {
        header.put_u64_le(start.salt);
    }
    after.into_iter().for_each(|link| link.put(&mut header));
    let mut page = checksummed::encode(&header);
    page.resize(HEADER_BYTES as usize, 0);
    page
}

/// Returns `None` unless the file's header is valid.
pub fn read_header(file: &dyn File, path: &str) -> Result<Option<FileHeader>> {
    Ok(checksummed::decode(path, &file.read(0, 512)?)?.and_then(|header| {
        let ((group, file), mut rest) = postcard::take_from_bytes(header).ok()?;
        let salt = rest.try_get_u64_le().unwrap_or(0);
        let start = FramePosition { file, offset: HEADER_BYTES, salt, last_checksum: 0 };
        Some(FileHeader { group, start, after: FrameLink::take(&mut rest) })
    }))
}

/// The size of the block's frame, without any padding.
pub fn len(block: &[u8], end: FrameEnd) -> usize {
    let drop_bytes = if matches!(end, FrameEnd::Drop(_)) { DROP_BYTES } else { 0 };
    PREFIX_BYTES + block.len() + drop_bytes + CHECKSUM_BYTES
}

/// Encodes the frame for `at` into `frame`, which has [`len`] bytes. Returns its checksum.
pub fn encode(
    at: FramePosition,
    block: &[u8],
    end: FrameEnd,
    sector_bytes: usize,
    frame: &mut [u8],
) -> u64 {
    let (checked, mut trailer) = frame.split_at_mut(frame.len() - CHECKSUM_BYTES);
    let mut rest = &mut *checked;
    rest.put_u32_le((rest.len() - PREFIX_BYTES).try_into().expect("a block is under 4 GiB"));
    rest.put_u8(match end {
        FrameEnd::None => 0,
        FrameEnd::Checkpoint => sector_bytes.ilog2() as u8,
        FrameEnd::Drop(_) => sector_bytes.ilog2() as u8 | DROP_FLAG,
    });
    rest.put_slice(block);
    if let FrameEnd::Drop(SegmentDrop { first, needs }) = end {
        rest.put_u64_le(first);
        needs.put(&mut rest);
    }
    let checksum = at.checksum(checked);
    trailer.put_u64_le(checksum);
    checksum
}

/// The position after the frame at `at`, which it does not verify. Returns `None` if the frame ends
/// a checkpoint, passes `end`, or is empty, as zeroes would seem to be.
pub fn skip(file: &dyn File, at: FramePosition, end: u64) -> Result<Option<FramePosition>> {
    let prefix = file.read(at.offset, PREFIX_BYTES)?;
    let Ok([len @ .., 0]) = <[u8; PREFIX_BYTES]>::try_from(prefix) else { return Ok(None) };
    let len = u32::from_le_bytes(len) as usize;
    let offset = at.offset + (PREFIX_BYTES + len + CHECKSUM_BYTES) as u64;
    Ok((len > 0 && offset <= end).then_some(FramePosition { offset, last_checksum: 0, ..at }))
}

/// Reads the frame at `at`. Returns `None` unless it is valid and ends at or before `end`.
pub fn read(file: &dyn File, at: FramePosition, end: u64) -> Result<Option<CheckpointFrame>> {
    let prefix = file.read(at.offset, PREFIX_BYTES)?;
    let Ok([len @ .., marker]) = <[u8; PREFIX_BYTES]>::try_from(prefix) else { return Ok(None) };
    let alignment @ 0..=12 = marker & !DROP_FLAG else { return Ok(None) };
    let checked_len = PREFIX_BYTES + u32::from_le_bytes(len) as usize;
    let offset =
        (at.offset + (checked_len + CHECKSUM_BYTES) as u64).next_multiple_of(1 << alignment);
    if offset > end {
        return Ok(None);
    }
    let bytes = Bytes::from(file.read(at.offset, checked_len + CHECKSUM_BYTES)?);
    let verify = || {
        let (body, mut trailer) = bytes.split_at_checked(checked_len)?;
        let last_checksum = trailer.try_get_u64_le().ok().filter(|&it| it == at.checksum(body))?;
        let mut block = bytes.slice(PREFIX_BYTES..checked_len);
        let end = match marker {
            0 => FrameEnd::None,
            1..DROP_FLAG => FrameEnd::Checkpoint,
            DROP_FLAG.. => {
                let rest = &mut &block.split_off(block.len().checked_sub(DROP_BYTES)?)[..];
                FrameEnd::Drop(SegmentDrop {
                    first: rest.get_u64_le(),
                    needs: FrameLink::take(rest)?,
                })
            }
        };
        Some(CheckpointFrame { block, end, next: FramePosition { offset, last_checksum, ..at } })
    };
    Ok(verify())
}
