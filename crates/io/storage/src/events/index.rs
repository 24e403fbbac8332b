//! Where a segment's record batches are: a sparse index by offset, by the time of the commit,
//! and by the timestamps that producers gave.
//!
//! On disk each entry's checksum is seeded with the one before, and the first with the segment's
//! label. So entries of another file, or of another attempt to write this one, never pass.

use bytes::{Buf, BufMut};
use kore_model::{Offset, Timestamp};
use kore_records::RecordBatch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const ENTRY_BYTES: usize = 40;
pub const ENTRIES_MAX: usize = 1024;

/// Whole record batches that lie end to end.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    pub at: usize,
    pub len: usize,
    pub first: Offset,
    pub end: Offset,
    pub last_commit_time: Timestamp,
    /// Unlike `last_commit_time`, it may fall from one extent to the next.
    pub max_timestamp: Timestamp,
}

/// Extents in order, with no gaps in their offsets.
#[derive(Clone, Debug, Default)]
pub struct SparseIndex(pub Vec<Extent>);

impl Extent {
    pub fn after(&self) -> usize {
        self.at + self.len
    }
}

impl SparseIndex {
    /// As many entries as are whole.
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

    /// Notes a record batch at `at`, unless the index is full. The first `synced_extents` extents stay as
    /// they are.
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

    /// What to read for `max_bytes` from `from` on.
    pub fn covering(&self, from: Offset, max_bytes: usize) -> &[Extent] {
        let rest = &self.0[self.0.partition_point(|extent| extent.end <= from)..];
        // All of the first extent but its last record batch may come before `from`.
        let is_needed = |extent: &Extent| extent.at.saturating_sub(rest[0].after()) < max_bytes;
        &rest[..rest.partition_point(is_needed).max(1).min(rest.len())]
    }

    /// The first extent with an event at or after `time`.
    pub fn first_at_time(&self, time: Timestamp) -> &[Extent] {
        let rest = &self.0[self.0.partition_point(|extent| extent.last_commit_time < time)..];
        &rest[..rest.len().min(1)]
    }
}
