//! Consecutive record batches in one buffer, which Kafka calls a record set.

use std::ops::Range;

use bytes::Bytes;
use kore_model::{Event, Offset, limits};
use kore_records::RecordBatch;

/// The largest record batch that is stored or served. A page has whole record batches, and readers
/// take no message over 16 MiB. One log entry can resolve any number of batches, so nothing else
/// bounds the events that are published together.
pub const RECORD_BATCH_BYTES_MAX: usize = limits::BATCH_BYTES + (1 << 20);
/// At least what a record adds to its event, and what a header adds to its name and value.
const RECORD_OVERHEAD: usize = 32;
const HEADER_OVERHEAD: usize = 8;

/// The most that the event takes of a record batch.
fn record_bytes_max(event: &Event) -> usize {
    event.size() + RECORD_OVERHEAD + HEADER_OVERHEAD * event.headers.len()
}

/// Splits events into record batches, by a rule that depends on nothing else.
pub fn split(mut events: &[Event]) -> impl Iterator<Item = &[Event]> {
    std::iter::from_fn(move || {
        let mut bytes = RecordBatch::HEADER_BYTES;
        let fits = |event: &&Event| {
            bytes += record_bytes_max(event);
            bytes <= RECORD_BATCH_BYTES_MAX
        };
        events.split_off(..events.iter().take_while(fits).count().max(1))
    })
}

/// If the first of these record batches is too large, returns a part of it that begins at `from`,
/// and the offset after that part. An earlier release stored such record batches.
pub fn part_of_oversized(record_batches: &[Bytes], from: Offset) -> Option<(Vec<Bytes>, Offset)> {
    let bytes = record_batches.first()?;
    let batch = RecordBatch::peek(bytes).ok().filter(|it| it.len > RECORD_BATCH_BYTES_MAX)?;
    let whole = bytes.slice(..batch.len);
    let records = kore_records::decode(whole.clone()).map_while(Result::ok);
    let (offsets, events): (Vec<_>, Vec<_>) =
        records.filter(|it| it.offset >= from).map(|it| (it.offset, it.event)).unzip();
    let count = split(&events).next().map_or(0, <[Event]>::len);
    let end = offsets.get(count).copied().unwrap_or(batch.end());
    Some((vec![kore_records::clip(whole, from..end).ok()?], end))
}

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

/// The whole record batches at the start of `bytes`.
pub fn batches_in(mut bytes: &[u8]) -> impl Iterator<Item = RecordBatchRef<'_>> {
    std::iter::from_fn(move || {
        let (batch, _) = RecordBatch::peek_with_leader_epoch(bytes).ok()?;
        Some(RecordBatchRef { batch, bytes: bytes.split_off(..batch.len)? })
    })
}

impl RecordSet {
    pub fn batches(&self) -> impl Iterator<Item = RecordBatchRef<'_>> {
        batches_in(&self.bytes)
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
