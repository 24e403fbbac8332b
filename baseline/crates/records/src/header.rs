//! The fixed header of a record batch. Numbers are big-endian.
//!
//! ```text
//!  0 first offset   8     21 attributes         2     43 producer ID     8
//!  8 length of rest 4     23 last offset delta  4     51 producer epoch  2
//! 12 leader epoch   4     27 first time         8     53 first sequence  4
//! 16 format         1     35 latest time        8     57 record count    4
//! 17 checksum       4
//! ```
//!
//! The checksum covers byte 21 onwards. So it does not cover the first offset, which a reader
//! must compare with the one that it expected.

use bytes::{Buf, BufMut};
use kore_model::{Offset, Timestamp};

use crate::DecodeError;

const FORMAT: u8 = 2;
const LENGTH_ENDS: usize = 12;
const CHECKSUM_STARTS: usize = 17;
const CHECKSUM_ENDS: usize = 21;

/// What a record batch's header says of it. All its events have one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordBatch {
    pub first: Offset,
    /// At least 1.
    pub count: u32,
    pub time: Timestamp,
    /// In bytes, header included.
    pub len: usize,
}

impl RecordBatch {
    pub const HEADER_BYTES: usize = 61;

    /// The offset after its last.
    pub fn end(&self) -> Offset {
        Offset(self.first.0 + u64::from(self.count))
    }

    /// Reads the header at the start of `bytes`, and takes it on trust.
    pub fn peek(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut header = bytes.get(..Self::HEADER_BYTES).ok_or(DecodeError::Truncated)?;
        let (first, rest) = (header.get_i64(), header.get_i32());
        let (leader_epoch, format) = (header.get_i32(), header.get_u8());
        let (_checksum, attributes) = (header.get_u32(), header.get_u16());
        let last_delta = header.get_i32();
        let (_first_time, time) = (header.get_u64(), header.get_u64());
        let _producer = (header.get_i64(), header.get_i16(), header.get_i32());
        let count = header.get_i32();

        if format != FORMAT {
            return Err(DecodeError::Format(format));
        }
        if attributes != 0 {
            return Err(DecodeError::Unsupported);
        }
        let len = usize::try_from(rest).unwrap_or(0) + LENGTH_ENDS;
        let counted = count > 0 && last_delta == count - 1;
        if first < 0 || len < Self::HEADER_BYTES || leader_epoch != -1 || !counted {
            return Err(DecodeError::Malformed("header"));
        }
        Ok(Self { first: Offset(first as u64), count: count as u32, time: Timestamp(time), len })
    }

    /// Like [`Self::peek`], but the record batch must be whole and match its checksum.
    pub fn verify(bytes: &[u8]) -> Result<Self, DecodeError> {
        let header = Self::peek(bytes)?;
        let whole = bytes.get(..header.len).ok_or(DecodeError::Truncated)?;
        if whole[CHECKSUM_STARTS..CHECKSUM_ENDS] != checksum(whole) {
            return Err(DecodeError::Checksum);
        }
        Ok(header)
    }

    /// Fills in the header of `whole`, whose records are in place.
    pub(crate) fn seal(&self, whole: &mut [u8]) {
        let rest = i32::try_from(self.len - LENGTH_ENDS).expect("a record batch is under 2 GiB");
        let mut header = &mut whole[..Self::HEADER_BYTES];
        header.put_u64(self.first.0);
        header.put_i32(rest);
        header.put_i32(-1); // No leader epoch: every replica must hold the same bytes.
        header.put_u8(FORMAT);
        header.put_u32(0);
        header.put_u16(0);
        header.put_u32(self.count - 1);
        header.put_u64(self.time.0);
        header.put_u64(self.time.0);
        header.put_bytes(0xff, 8 + 2 + 4); // No producer.
        header.put_u32(self.count);
        let checksum = checksum(whole);
        whole[CHECKSUM_STARTS..CHECKSUM_ENDS].copy_from_slice(&checksum);
    }
}

fn checksum(whole: &[u8]) -> [u8; 4] {
    crc32c::crc32c(&whole[CHECKSUM_ENDS..]).to_be_bytes()
}
