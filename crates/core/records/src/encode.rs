//! Encodes events as a record batch. The same events always give the same bytes.

use std::ops::DerefMut;

use bytes::BufMut;
use kore_model::{Event, Offset, Timestamp};

use crate::{RecordBatch, varint};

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
    let start = out.len();
    out.put_bytes(0, RecordBatch::HEADER_BYTES);
    for (delta, event) in (0..).zip(events) {
        varint::put(record_len(delta, time, event) as i64, out);
        out.put_u8(0); // No attributes.
        varint::put(time_delta(time, event), out);
        varint::put(delta, out);
        put_field(event.key.as_deref(), out);
        put_field(event.value.as_deref(), out);
        varint::put(event.headers.len() as i64, out);
        for header in &event.headers {
            put_field(Some(header.name.as_bytes()), out);
            put_field(header.value.as_deref(), out);
        }
    }
    let timestamps = events.iter().map(|event| event.created.unwrap_or(time));
    let max_timestamp = timestamps.max().expect("there are events");
    let whole = &mut out[start..];
    RecordBatch { first, count: events.len() as u32, time, max_timestamp, len: whole.len() }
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
fn time_delta(committed: Timestamp, event: &Event) -> i64 {
    event.created.map_or(0, |created| created.0.wrapping_sub(committed.0) as i64)
}

fn record_len(delta: i64, time: Timestamp, event: &Event) -> usize {
    let headers = event.headers.iter();
    1 + varint::len(time_delta(time, event))
        + varint::len(delta)
        + field_len(event.key.as_deref())
        + field_len(event.value.as_deref())
        + varint::len(headers.len() as i64)
        + headers.map(|h| with_length(h.name.len()) + field_len(h.value.as_deref())).sum::<usize>()
}

fn field_len(field: Option<&[u8]>) -> usize {
    with_length(field.map_or(0, <[u8]>::len))
}

fn with_length(len: usize) -> usize {
    varint::len(len as i64) + len
}

/// A length of -1 stands for an absent field.
fn put_field(field: Option<&[u8]>, out: &mut impl BufMut) {
    varint::put(field.map_or(-1, |bytes| bytes.len() as i64), out);
    out.put_slice(field.unwrap_or_default());
}
