//! Events into bytes. The same events always give the same bytes.

use kore_model::{Event, Offset, Timestamp};

use crate::{RecordBatch, varint};

/// Appends one record batch to `out`, or nothing if there are no events.
pub fn encode(first: Offset, time: Timestamp, events: &[Event], out: &mut Vec<u8>) {
    if events.is_empty() {
        return;
    }
    let start = out.len();
    out.resize(start + RecordBatch::HEADER_BYTES, 0);
    for (delta, event) in (0..).zip(events) {
        varint::put(record_len(delta, event) as i64, out);
        out.extend([0, 0]); // No attributes, and the time of the header.
        varint::put(delta, out);
        put_field(event.key.as_deref(), out);
        put_field(event.value.as_deref(), out);
        varint::put(event.headers.len() as i64, out);
        for header in &event.headers {
            put_field(Some(header.name.as_bytes()), out);
            put_field(header.value.as_deref(), out);
        }
    }
    let whole = &mut out[start..];
    RecordBatch { first, count: events.len() as u32, time, len: whole.len() }.seal(whole);
}

/// How many bytes [`encode`] would append.
pub fn encoded_len(events: &[Event]) -> usize {
    if events.is_empty() {
        return 0;
    }
    let records = (0..).zip(events).map(|(delta, event)| with_length(record_len(delta, event)));
    RecordBatch::HEADER_BYTES + records.sum::<usize>()
}

fn record_len(delta: i64, event: &Event) -> usize {
    let headers = event.headers.iter();
    2 + varint::len(delta)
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
fn put_field(field: Option<&[u8]>, out: &mut Vec<u8>) {
    varint::put(field.map_or(-1, |bytes| bytes.len() as i64), out);
    out.extend_from_slice(field.unwrap_or_default());
}
