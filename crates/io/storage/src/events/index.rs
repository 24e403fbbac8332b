//! A segment's sparse index, which finds record batches by offset, by commit time, and by the
//! timestamps that producers gave.
//!
//! On disk, each entry's checksum is seeded with the previous entry's, and the first with the
//! segment's file ID. So an entry of another file, or of an earlier attempt to write this one, is
//! never valid.

use bytes::{Buf, BufMut};
use kore_model::{Offset, Timestamp};
use kore_records::RecordBatch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const ENTRY_BYTES: usize = 40;
pub const ENTRIES_MAX: usize = 1024;

/// One entry of the index: a range of the file that holds consecutive, whole record batches.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// The position of its first byte in the file.
    pub at: usize,
    pub len: usize,
    pub first: Offset,
    pub end: Offset,
    pub last_commit_time: Timestamp,
    /// The greatest of its producers' timestamps. Unlike the commit time, this may fall from one
    /// extent to the next.
    pub max_timestamp: Timestamp,
}

/// A segment's extents in order, with no gaps between their offsets.
#[derive(Clone, Debug, Default)]
pub struct SparseIndex(pub Vec<Extent>);

impl Extent {
    /// The position in the file just past its last byte.
    pub fn after(&self) -> usize {
        self.at + self.len
    }
}

impl SparseIndex {
    /// Decodes entries up to the first whose checksum is wrong.
    pub fn decode(file_id: &[u8], mut first: Offset, bytes: &[u8]) -> Self {
        let mut checksum = xxh3_64(file_id);
        let extents = bytes.chunks_exact(ENTRY_BYTES).map_while(|mut entry| {
            checksum = xxh3_64_with_seed(&entry[..ENTRY_BYTES - 8], checksum);
            let (at, len) = (entry.get_u32_le() as usize, entry.get_u32_le() as usize);
            let (end, last_commit_time) =
                (Offset(entry.get_u64_le()), Timestamp(entry.get_u64_le()));
            let max_timestamp = Timestamp(entry.get_u64_le());
            let first = std::mem::replace(&mut first, end);
            let extent = Extent { at, len, first, end, last_commit_time, max_timestamp };
            (entry.get_u64_le() == checksum).then_some(extent)
        });
        Self(extents.collect())
    }

    pub fn encode(&self, file_id: &[u8]) -> Vec<u8> {
        let (mut bytes, mut checksum) = (Vec::new(), xxh3_64(file_id));
        for extent in &self.0 {
            let start = bytes.len();
            bytes.put_u32_le(extent.at as u32);
            bytes.put_u32_le(extent.len as u32);
            bytes.put_u64_le(extent.end.0);
            bytes.put_u64_le(extent.last_commit_time.0);
            bytes.put_u64_le(extent.max_timestamp.0);
            checksum = xxh3_64_with_seed(&bytes[start..], checksum);
            bytes.put_u64_le(checksum);
        }
        bytes
    }

    /// Adds the record batch at position `at` to the last extent, or to a new one. The first
    /// `synced_extents` are never changed. Returns false if the index is full.
    pub fn push(
        &mut self,
        at: usize,
        batch: &RecordBatch,
        synced_extents: usize,
        extent_bytes: usize,
    ) -> bool {
        let RecordBatch { first, len, time: last_commit_time, max_timestamp, .. } = *batch;
        let end = batch.end();
        let has_room = self.0.len() < ENTRIES_MAX;
        match self.0[synced_extents..].last_mut() {
            Some(last) if last.after() == at && (last.len < extent_bytes || !has_room) => {
                let max_timestamp = max_timestamp.max(last.max_timestamp);
                *last =
                    Extent { len: last.len + len, end, last_commit_time, max_timestamp, ..*last };
            }
            _ if has_room => {
                self.0.push(Extent { at, len, first, end, last_commit_time, max_timestamp })
            }
            _ => return false,
        }
        true
    }

    /// Joins the extents in pairs, to make room for more. They must have no gaps in the file.
    pub fn halve(&mut self) {
        let join = |a: Extent, b: Extent| {
            let max_timestamp = a.max_timestamp.max(b.max_timestamp);
            Extent { at: a.at, len: a.len + b.len, first: a.first, max_timestamp, ..b }
        };
        self.0 = self.0.chunks(2).filter_map(|pair| pair.iter().copied().reduce(join)).collect();
    }

    /// The extents that must be read to get `max_bytes` of record batches, starting at `from`.
    pub fn covering(&self, from: Offset, max_bytes: usize) -> &[Extent] {
        let rest = &self.0[self.0.partition_point(|extent| extent.end <= from)..];
        // The first extent does not count towards `max_bytes`, because all but its last record
        // batch may come before `from`.
        let is_needed = |extent: &Extent| extent.at.saturating_sub(rest[0].after()) < max_bytes;
        &rest[..rest.partition_point(is_needed).max(1).min(rest.len())]
    }

    /// The first extent that reaches past `from`, and ends with a commit at or after `time`.
    pub fn first_at_time(&self, time: Timestamp, from: Offset) -> &[Extent] {
        let found = self.0.iter().find(|it| from < it.end && time <= it.last_commit_time);
        found.map(std::slice::from_ref).unwrap_or_default()
    }
}
