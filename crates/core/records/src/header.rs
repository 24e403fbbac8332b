//! The fixed header of a record batch. Numbers are big-endian.
//!
//! ```text
//!  0 first offset   8     21 attributes         2     43 producer ID     8
//!  8 length of rest 4     23 last offset delta  4     51 producer epoch  2
//! 12 leader epoch   4     27 time of commit     8     53 first sequence  4
//! 16 format         1     35 greatest timestamp 8     57 record count    4
//! 17 checksum       4
//! ```
//!
//! The checksum covers byte 21 onwards. It does not cover the first offset, so a reader must
//! compare that with the offset that it expected.
//!
//! A stored record batch has no producer, so one that has been compacted keeps its [`Compacted`]
//! in those three fields. Their bits are inverted, which makes each negative, and Kafka's clients
//! take any negative number there for none.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut};
use kore_model::{Offset, Timestamp};

use crate::DecodeError;

const FORMAT: u8 = 2;
const LENGTH_ENDS: usize = 12;
const FORMAT_AT: usize = 16;
pub const CHECKSUM: Range<usize> = 17..21;
/// The producer's ID, its epoch and the first sequence.
pub const PRODUCER: Range<usize> = 43..57;
/// The attributes of a packed record batch. Kafka has no use for this bit.
const PACKED: u16 = 1 << 14;

/// The header of a record batch. All of its events committed at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordBatch {
    pub first: Offset,
    /// The number of offsets that it covers, which is at least 1.
    pub span: u32,
    /// The number of events. It is less than `span` only in a compacted record batch, and may be 0.
    pub count: u32,
    /// When the events committed.
    pub time: Timestamp,
    /// The greatest of its events' timestamps, as Kafka's clients see them.
    pub max_timestamp: Timestamp,
    /// The record batch's size in bytes, including the header.
    pub len: usize,
    pub compacted: Option<Compacted>,
    /// Whether it stands in a segment for a run of record batches, which are compressed inside it.
    /// `time` is then that of the last. No reader is ever given such a one.
    pub is_packed: bool,
}

/// What compaction has done to a record batch. It travels with the bytes, so a replica can tell
/// whether a peer's events fit with its own. See `journal/compaction.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Compacted {
    /// No event before this offset, which is at least 1, replaces any of its events.
    pub clean_to: Offset,
    /// Whether a tombstone has been removed from its offsets, with no later event to replace it.
    pub is_purged: bool,
    /// If it has tombstones: a time by which the events that they replaced had been removed. It is
    /// stored in whole seconds after the commit, rounded up.
    pub tombstones_since: Option<Timestamp>,
}

impl RecordBatch {
    pub const HEADER_BYTES: usize = 61;

    /// Kore gives record batches no leader epoch, because every replica must serve the same bytes.
    pub const NO_LEADER_EPOCH: i32 = -1;

    /// The most offsets that one record batch can cover.
    pub const SPAN_MAX: u64 = i32::MAX as u64;

    /// Returns the offset after the last that it covers.
    pub fn end(&self) -> Offset {
        Offset(self.first.0 + u64::from(self.span))
    }

    /// No event before this offset replaces any of its events. Only a later event can replace one,
    /// so it is at least its own first offset.
    pub fn clean_to(&self) -> Offset {
        self.compacted.map_or(self.first, |it| it.clean_to.max(self.first))
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.first..self.end()
    }

    /// Reads the header at the start of `bytes`, without verifying the checksum.
    pub fn peek(bytes: &[u8]) -> Result<Self, DecodeError> {
        match Self::peek_with_leader_epoch(bytes)? {
            (header, _) if header.is_packed => Err(DecodeError::Unsupported),
            (header, Self::NO_LEADER_EPOCH) => Ok(header),
            _ => Err(DecodeError::Malformed("header")),
        }
    }

    /// Like [`Self::peek`], but it accepts a packed record batch, and any leader epoch, which it returns.
    pub fn peek_with_leader_epoch(bytes: &[u8]) -> Result<(Self, i32), DecodeError> {
        let mut header = bytes.get(..Self::HEADER_BYTES).ok_or(DecodeError::Truncated)?;
        let (first, rest) = (header.get_i64(), header.get_i32());
        let (leader_epoch, format) = (header.get_i32(), header.get_u8());
        let (_checksum, attributes) = (header.get_u32(), header.get_u16());
        let last_delta = header.get_i32();
        let (time, max_timestamp) = (Timestamp(header.get_u64()), Timestamp(header.get_u64()));
        let (producer, epoch, sequence) = (header.get_i64(), header.get_i16(), header.get_i32());
        let count = header.get_i32();

        if format != FORMAT {
            return Err(DecodeError::Format(format));
        }
        let is_packed = attributes == PACKED;
        if attributes != 0 && !is_packed {
            return Err(DecodeError::Unsupported);
        }
        let len = usize::try_from(rest).unwrap_or(0) + LENGTH_ENDS;
        let compacted = (producer < -1).then(|| Compacted {
            clean_to: Offset(!producer as u64),
            is_purged: epoch < -1,
            tombstones_since: (sequence < -1).then(|| time + Duration::from_secs(!sequence as u64)),
        });
        let span = i64::from(last_delta) + 1;
        let least = if compacted.is_some() { 0 } else { span };
        let counted =
            (1..=Self::SPAN_MAX as i64).contains(&span) && (least..=span).contains(&count.into());
        if first < 0 || len < Self::HEADER_BYTES || !counted {
            return Err(DecodeError::Malformed("header"));
        }
        let (first, span, count) = (Offset(first as u64), span as u32, count as u32);
        Ok((
            Self { first, span, count, time, max_timestamp, len, compacted, is_packed },
            leader_epoch,
        ))
    }

    /// Overwrites the leader epoch of the header at the start of `bytes`. No checksum covers it.
    pub fn set_leader_epoch(bytes: &mut [u8], leader_epoch: i32) {
        bytes[LENGTH_ENDS..FORMAT_AT].copy_from_slice(&leader_epoch.to_be_bytes());
    }

    /// The size that a damaged header states, if the fields around that one are intact: the format,
    /// and the first offset, which should be `first`.
    pub fn stated_len(bytes: &[u8], first: Offset) -> Option<usize> {
        let mut header = bytes.get(..Self::HEADER_BYTES).filter(|it| it[FORMAT_AT] == FORMAT)?;
        (header.get_u64() == first.0).then(|| header.get_u32() as usize + LENGTH_ENDS)
    }

    /// The span that a damaged header states, unless it counts no records, as a zeroed one does.
    pub fn stated_span(bytes: &[u8]) -> Option<u64> {
        let header = bytes.get(..Self::HEADER_BYTES)?;
        let (last_delta, count) = ((&header[23..]).get_u32(), (&header[57..]).get_u32());
        (count > 0).then(|| u64::from(last_delta) + 1)
    }

    /// Whether these bytes are one record batch by its checksum, whatever length its header claims.
    pub fn matches_checksum(whole: &[u8]) -> bool {
        whole.len() >= Self::HEADER_BYTES && whole[CHECKSUM] == checksum(whole)
    }

    /// Like [`Self::peek`], but the record batch must be whole and match its checksum.
    pub fn verify(bytes: &[u8]) -> Result<Self, DecodeError> {
        let header = Self::peek(bytes)?;
        let whole = bytes.get(..header.len).ok_or(DecodeError::Truncated)?;
        if !Self::matches_checksum(whole) {
            return Err(DecodeError::Checksum);
        }
        Ok(header)
    }

    /// Writes the header and the checksum into `whole`, which already holds the records.
    pub fn write_header(&self, whole: &mut [u8]) {
        self.write_fields(whole);
        let checksum = checksum(whole);
        whole[CHECKSUM].copy_from_slice(&checksum);
    }

    /// Writes all of the header but its checksum.
    #[inline]
    pub(crate) fn write_fields(&self, whole: &mut [u8]) {
        let rest = i32::try_from(self.len - LENGTH_ENDS).expect("a record batch is under 2 GiB");
        let mut header = &mut whole[..Self::HEADER_BYTES];
        header.put_u64(self.first.0);
        header.put_i32(rest);
        header.put_i32(Self::NO_LEADER_EPOCH);
        header.put_u8(FORMAT);
        header.put_u32(0);
        header.put_u16(if self.is_packed { PACKED } else { 0 });
        header.put_u32(self.span - 1);
        header.put_u64(self.time.0);
        header.put_u64(self.max_timestamp.0);
        let seconds = |since: Timestamp| {
            since.0.saturating_sub(self.time.0).div_ceil(1000).clamp(1, Self::SPAN_MAX)
        };
        let compacted = self.compacted;
        header.put_u64(!compacted.map_or(0, |it| it.clean_to.0));
        header.put_u16(!u16::from(compacted.is_some_and(|it| it.is_purged)));
        header.put_u32(!compacted.and_then(|it| it.tombstones_since).map_or(0, seconds) as u32);
        header.put_u32(self.count);
    }
}

fn checksum(whole: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(&whole[CHECKSUM.end..]).to_be_bytes()
}
