//! Decides when a leader cuts the next object of a stream partition, and where that ends.
//!
//! An object begins at the first event that the leader holds and no listed object does. So a hole
//! stops no upload, and is uploaded once it has been filled. An object is due at a size or at an age,
//! and then takes all that fits. Every replica has the same record batches, so a new leader cuts the same
//! full object as the old one did, under the same name. It deletes any other that the old one left.

use std::ops::Range;
use std::time::Duration;

use kore_model::{Instant, Offset, TierObject, Timestamp};
use kore_records::RecordBatch;
use kore_storage::Result;

use crate::{LogContext, NewObject, ObjectBuilder};

/// A node that is short of disk also uploads an object that has only this fraction of its size.
const SHORT_OBJECT_DIVISOR: u64 = 64;
/// How long after the end of its span an object waits for events that committed within the span.
const SPAN_GRACE: Duration = Duration::from_millis(500);
/// Once a stream partition's oldest object is this old, an object that is smaller than a chunk may span
/// a part of that age. So a quiet stream's list grows only with the logarithm of its age.
const LONG_HISTORY: Duration = Duration::from_secs(7 * 24 * 3600);
const SMALL_OBJECTS_PER_HISTORY: u32 = 64;

/// What a leader remembers about the events that are next to go, so as not to read them again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uploader {
    /// The first such event, and its commit time.
    first: Option<(Offset, Timestamp)>,
    /// When that was read. Its span ends by this too, in case cluster time is set back.
    noted: Instant,
    /// By how much the estimate of their bytes was last found to be too high.
    overestimate: u64,
    /// The size of an event, as last read. Segments may be compressed, and objects are not.
    event_bytes: u64,
}

impl Uploader {
    /// Whether [`Self::cut`] has anything to do. It reads no file.
    pub fn may_be_due(&self, cx: &LogContext) -> bool {
        next_offsets(cx).is_some_and(|it| !self.knows(&it) || self.is_due(cx, &it))
    }

    /// Reads the next object from the event store, if it is due.
    pub fn cut(&mut self, cx: &LogContext) -> Result<Option<NewObject>> {
        let Some(offsets) = next_offsets(cx) else { return Ok(None) };
        if !self.knows(&offsets) {
            *self = Self { noted: cx.now, ..Self::default() };
            read_batches(cx, offsets.clone(), 1, |batch, _| {
                self.first = Some((batch.first, batch.time));
                self.event_bytes = batch.len as u64 / u64::from(batch.span);
                false
            })?;
        }
        let Some((_, began)) = self.first.filter(|_| self.is_due(cx, &offsets)) else {
            return Ok(None);
        };
        let expected = self.estimate(cx, &offsets).min(cx.settings.object_bytes(cx.retention));
        let mut builder = ObjectBuilder::new(cx.settings.chunk_bytes, expected);
        let (mut is_full, mut events) = (false, 0);
        read_batches(cx, offsets.clone(), cx.settings.chunk_bytes, |batch, bytes| {
            is_full = cx.settings.is_full(cx.retention, builder.bytes(), began..batch.time)
                && batch.time - began >= least_span(cx, began, builder.bytes());
            if !is_full {
                builder.push(batch, bytes);
                events += u64::from(batch.span);
            }
            !is_full
        })?;
        self.event_bytes = builder.bytes() / events.max(1);
        self.overestimate = self.estimate(cx, &offsets).saturating_sub(builder.bytes());
        let is_due = is_full || self.is_complete(cx, &offsets) || builder.bytes() >= due_bytes(cx);
        if is_due {
            self.overestimate = 0;
        }
        Ok(is_due.then(|| builder.finish(cx.events.first_term(cx.log.partition))).flatten())
    }

    fn estimate(&self, cx: &LogContext, offsets: &Range<Offset>) -> u64 {
        cx.bytes_in(offsets).max(self.event_bytes.saturating_mul(offsets.end.0 - offsets.start.0))
    }

    fn knows(&self, offsets: &Range<Offset>) -> bool {
        self.first.is_some_and(|(offset, _)| offset == offsets.start)
    }

    fn is_due(&self, cx: &LogContext, offsets: &Range<Offset>) -> bool {
        self.is_complete(cx, offsets)
            || self.estimate(cx, offsets) >= due_bytes(cx) + self.overestimate
    }

    /// Whether the object's span is over, or a listed object follows it.
    fn is_complete(&self, cx: &LogContext, offsets: &Range<Offset>) -> bool {
        let is_over = |(_, began)| {
            let least = least_span(cx, began, self.estimate(cx, offsets));
            let span = cx.settings.object_span(cx.retention).max(least) + SPAN_GRACE;
            began + span < cx.date || self.noted + span < cx.now
        };
        self.first.is_some_and(is_over)
            || cx.with_objects(|list| list.from(offsets.end).next().is_some())
    }
}

/// Makes a listed object again, if this replica still has all its events.
pub fn cut_again(cx: &LogContext, object: &TierObject) -> Result<Option<NewObject>> {
    let mut builder = ObjectBuilder::new(cx.settings.chunk_bytes, 0);
    read_batches(cx, object.offsets(), cx.settings.chunk_bytes, |batch, bytes| {
        builder.push(batch, bytes);
        true
    })?;
    Ok(builder.finish(object.first_term).filter(|new| new.object == *object))
}

fn next_offsets(cx: &LogContext) -> Option<Range<Offset>> {
    cx.pending().into_iter().next()
}

/// For how long an object takes more events at least, if it `began` then and has so many bytes.
fn least_span(cx: &LogContext, began: Timestamp, bytes: u64) -> Duration {
    let oldest =
        cx.with_objects(|list| list.from(list.start()).next().map(|it| it.last_commit_time));
    let history = began - oldest.unwrap_or(began);
    let is_small = bytes < due_bytes(cx).min(cx.settings.chunk_bytes as u64);
    match is_small && history > LONG_HISTORY && !cx.is_short_of_disk {
        true => history.min(cx.retention.age) / SMALL_OBJECTS_PER_HISTORY,
        false => Duration::ZERO,
    }
}

fn due_bytes(cx: &LogContext) -> u64 {
    let divisor = if cx.is_short_of_disk { SHORT_OBJECT_DIVISOR } else { 1 };
    cx.settings.object_bytes(cx.retention) / divisor
}

/// Gives `take` the record batches of `offsets`, clipped to those, until it returns false or one is
/// missing.
fn read_batches(
    cx: &LogContext,
    mut offsets: Range<Offset>,
    page_bytes: usize,
    mut take: impl FnMut(&RecordBatch, &[u8]) -> bool,
) -> Result<()> {
    while !offsets.is_empty() {
        let from = offsets.start;
        let fetched = cx.events.read(cx.log.stream, cx.log.partition, from, page_bytes)?;
        for mut page in fetched.into_iter().flat_map(|it| it.record_batches) {
            while let Some((batch, bytes)) = kore_records::take_batch(&mut page, offsets.clone()) {
                if !take(&batch, &bytes) {
                    return Ok(());
                }
                offsets.start = batch.end();
            }
        }
        if offsets.start == from {
            break;
        }
    }
    Ok(())
}
