//! Consecutive record batches in one buffer, which Kafka calls a record set.

use std::ops::Range;

use bytes::Bytes;
use kore_model::Offset;
use kore_records::RecordBatch;

/// One or more whole record batches, with no gap in their offsets.
#[derive(Clone, Debug)]
pub struct RecordSet {
    pub offsets: Range<Offset>,
    pub bytes: Bytes,
}

/// A borrowed record batch, with its parsed header.
#[derive(Clone, Copy, Debug)]
pub struct RecordBatchRef<'a> {
    pub batch: RecordBatch,
    pub bytes: &'a [u8],
}

impl RecordSet {
    pub fn batches(&self) -> impl Iterator<Item = RecordBatchRef<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let batch = RecordBatch::peek(rest).ok()?;
            Some(RecordBatchRef { batch, bytes: rest.split_off(..batch.len)? })
        })
    }

    /// Returns the record batches from the one that holds `from`, as many as fit in `max_bytes`. If
    /// `must_advance` is set, it includes the first even if that does not fit.
    pub fn slice_from(&self, from: Offset, max_bytes: usize, must_advance: bool) -> Option<Self> {
        if from == self.offsets.start && self.bytes.len() <= max_bytes {
            return Some(self.clone());
        }
        let (mut byte_range, mut offsets) = (0..0, from..from);
        for RecordBatchRef { batch, .. } in self.batches() {
            let is_forced = must_advance && byte_range.is_empty();
            if batch.end() <= from {
                byte_range.start += batch.len;
            } else if byte_range.len() + batch.len <= max_bytes || is_forced {
                offsets = offsets.start.min(batch.first)..batch.end();
            } else {
                break;
            }
            byte_range.end += batch.len;
        }
        (!byte_range.is_empty()).then(|| Self { offsets, bytes: self.bytes.slice(byte_range) })
    }
}
