//! Encodes events as a record batch. The same events always give the same bytes.

use std::ops::{DerefMut, Range};

use bytes::{BufMut, Bytes};
use kore_model::{Event, Offset, Timestamp};

use crate::{Compacted, DecodeError, Record, RecordBatch, varint};

/// Appends one record batch to `out`, or nothing if there are no events.
pub fn encode(
    first: Offset,
    time: Timestamp,
    events: &[Event],
    out: &mut (impl BufMut + DerefMut<Target = [u8]>),
) {
    if events.is_empty() {
        return;
    }
    let offsets = first..Offset(first.0 + events.len() as u64);
    put_batch(offsets, time, None, (0..).zip(events), out);
}

/// Appends a record batch that covers `offsets`, and has only these records of them. They must be
/// in order, and have committed at `time`.
pub fn encode_compacted(
    offsets: Range<Offset>,
    time: Timestamp,
    compacted: Compacted,
    records: &[Record],
    out: &mut Vec<u8>,
) {
    assert!((1..=RecordBatch::SPAN_MAX).contains(&(offsets.end.0 - offsets.start.0)));
    let events = records.iter().map(|it| ((it.offset.0 - offsets.start.0) as i64, &it.event));
    put_batch(offsets.clone(), time, Some(compacted), events, out);
}

/// Returns one record batch with the part of `bytes`, which is one too, that lies in `offsets`.
/// There must be such a part.
pub fn clip(bytes: Bytes, offsets: Range<Offset>) -> Result<Bytes, DecodeError> {
    let batch = RecordBatch::peek(&bytes)?;
    let offsets = offsets.start.max(batch.first)..offsets.end.min(batch.end());
    assert!(!offsets.is_empty(), "the record batch overlaps the offsets");
    let records = crate::decode(bytes).collect::<Result<Vec<_>, _>>()?;
    let records = records.iter().filter(|it| offsets.contains(&it.offset));
    let events = records.map(|it| ((it.offset.0 - offsets.start.0) as i64, &it.event));
    let mut clipped = Vec::new();
    put_batch(offsets.clone(), batch.time, batch.compacted, events, &mut clipped);
    Ok(clipped.into())
}

/// Takes the first record batch off `page`, if it has the first of `wanted`. Returns its part of
/// `wanted`, with that part's header.
pub fn take_batch(page: &mut Bytes, wanted: Range<Offset>) -> Option<(RecordBatch, Bytes)> {
    let batch = RecordBatch::peek(page).ok()?;
    if wanted.is_empty() || !batch.offsets().contains(&wanted.start) {
        return None;
    }
    let whole = page.split_to(batch.len);
    if batch.first == wanted.start && batch.end() <= wanted.end {
        return Some((batch, whole));
    }
    let part = clip(whole, wanted).ok()?;
    Some((RecordBatch::peek(&part).ok()?, part))
}

/// Appends a record batch. Each event comes with its distance from the first offset.
fn put_batch<'a>(
    offsets: Range<Offset>,
    time: Timestamp,
    compacted: Option<Compacted>,
    events: impl Iterator<Item = (i64, &'a Event)>,
    out: &mut (impl BufMut + DerefMut<Target = [u8]>),
) {
    let (start, mut count, mut max_timestamp) = (out.len(), 0, Timestamp(0));
    out.put_bytes(0, RecordBatch::HEADER_BYTES);
    for (delta, event) in events {
        let (at, len) = (out.len(), record_len(delta, time, event));
        out.put_bytes(0, with_length(len));
        // The first byte of a record has its attributes, of which there are none.
        let mut rest = &mut varint::put(len as i64, &mut out[at..])[1..];
        rest = varint::put(time_delta(time, event), rest);
        rest = varint::put(delta, rest);
        rest = put_field(event.key.as_deref(), rest);
        rest = put_field(event.value.as_deref(), rest);
        rest = varint::put(event.headers.len() as i64, rest);
        for header in &event.headers {
            rest = put_field(Some(header.name.as_bytes()), rest);
            rest = put_field(header.value.as_deref(), rest);
        }
        (count, max_timestamp) = (count + 1, max_timestamp.max(event.created.unwrap_or(time)));
    }
    let whole = &mut out[start..];
    let (first, span) = (offsets.start, (offsets.end.0 - offsets.start.0) as u32);
    RecordBatch {
        first,
        span,
        count,
        time,
        max_timestamp,
        len: whole.len(),
        compacted,
        is_packed: false,
    }
    .write_header(whole);
}

/// Returns how many bytes [`encode`] would append.
pub fn encoded_len(time: Timestamp, events: &[Event]) -> usize {
    if events.is_empty() {
        return 0;
    }
    let records =
        (0..).zip(events).map(|(delta, event)| with_length(record_len(delta, time, event)));
    RecordBatch::HEADER_BYTES + records.sum::<usize>()
}

/// Returns the event's timestamp relative to the header's. The header holds the commit time, which
/// only rises, so searches by time and retention can use it.
#[inline]
fn time_delta(committed: Timestamp, event: &Event) -> i64 {
    event.created.map_or(0, |created| created.0.wrapping_sub(committed.0) as i64)
}

#[inline]
fn record_len(delta: i64, time: Timestamp, event: &Event) -> usize {
    let headers = event.headers.iter();
    1 + varint::len(time_delta(time, event))
        + varint::len(delta)
        + field_len(event.key.as_deref())
        + field_len(event.value.as_deref())
        + varint::len(headers.len() as i64)
        + headers.map(|h| with_length(h.name.len()) + field_len(h.value.as_deref())).sum::<usize>()
}

#[inline]
fn field_len(field: Option<&[u8]>) -> usize {
    with_length(field.map_or(0, <[u8]>::len))
}

#[inline]
fn with_length(len: usize) -> usize {
    varint::len(len as i64) + len
}

/// A length of -1 stands for an absent field. Returns the rest of `out`.
#[inline]
fn put_field<'a>(field: Option<&[u8]>, out: &'a mut [u8]) -> &'a mut [u8] {
    let Some(field) = field else { return varint::put(-1, out) };
    let (room, rest) = varint::put(field.len() as i64, out).split_at_mut(field.len());
    room.copy_from_slice(field);
    rest
}
