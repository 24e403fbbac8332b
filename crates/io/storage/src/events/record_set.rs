//! Record batches that lie end to end in memory, with no gap in their offsets.

use std::ops::Range;

use bytes::Bytes;
use kore_model::Offset;
use kore_records::RecordBatch;

/// Never empty.
#[derive(Clone, Debug)]
pub struct Run {
    pub offsets: Range<Offset>,
    pub bytes: Bytes,
}

/// One record batch of a run.
#[derive(Clone, Copy, Debug)]
pub struct Held<'a> {
    pub batch: RecordBatch,
    pub bytes: &'a [u8],
}

impl Run {
    pub fn batches(&self) -> impl Iterator<Item = Held<'_>> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let batch = RecordBatch::peek(rest).ok()?;
            Some(Held { batch, bytes: rest.split_off(..batch.len)? })
        })
    }

    /// From the record batch that holds `from`, as many as fit in `room`. If it `must_advance`,
    /// it takes the first even if that does not fit.
    pub fn part(&self, from: Offset, room: usize, must_advance: bool) -> Option<Self> {
        if from == self.offsets.start && self.bytes.len() <= room {
            return Some(self.clone());
        }
        let (mut place, mut offsets) = (0..0, from..from);
        for Held { batch, .. } in self.batches() {
            let is_forced = must_advance && place.is_empty();
            if batch.end() <= from {
                place.start += batch.len;
            } else if place.len() + batch.len <= room || is_forced {
                offsets = offsets.start.min(batch.first)..batch.end();
            } else {
                break;
            }
            place.end += batch.len;
        }
        (!place.is_empty()).then(|| Self { offsets, bytes: self.bytes.slice(place) })
    }
}
