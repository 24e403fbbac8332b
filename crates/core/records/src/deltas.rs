//! Stores a run of record batches without what each header and record repeats of the one before.
//!
//! ```text
//! record batch: its checksum, then as varints its count, its time less the last one's, and its
//!               greatest timestamp less its time
//! record:       the length of its head, which ends where its value begins; the head; the rest
//! ```
//!
//! Heads and rests are each a series of [`Delta`]s. Reading gives the very bytes that were written,
//! with their own checksums, which the reader must verify. See `journal/bytes-on-disk.md`.

use kore_model::{Delta, Offset, Timestamp};

use crate::header::{CHECKSUM, PRODUCER};
use crate::{RecordBatch, varint};

/// Appends these consecutive record batches. Returns `None`, and leaves some bytes in `out`, if one is
/// compacted, packed or malformed.
pub fn write_deltas<'a>(run: impl IntoIterator<Item = &'a [u8]>, out: &mut Vec<u8>) -> Option<()> {
    let (mut heads, mut rests, mut last_time) = (Delta::default(), Delta::default(), 0);
    for bytes in run {
        let RecordBatch { count, time, max_timestamp, .. } = RecordBatch::peek(bytes).ok()?;
        if bytes[PRODUCER] != [0xff; PRODUCER.end - PRODUCER.start] {
            return None;
        }
        out.extend_from_slice(&bytes[CHECKSUM]);
        varint::push(count.into(), out);
        varint::push(time.0.wrapping_sub(last_time).cast_signed(), out);
        varint::push(max_timestamp.0.wrapping_sub(time.0).cast_signed(), out);
        last_time = time.0;
        let mut records = &bytes[RecordBatch::HEADER_BYTES..];
        for _ in 0..count {
            let record = records.split_off(..record_len(records)?)?;
            let (head, rest) = record.split_at(head_len(record)?);
            varint::push(head.len() as i64, out);
            heads.write(head, out);
            rests.write(rest, out);
        }
        records.is_empty().then_some(())?;
    }
    Some(())
}

/// Appends the record batches that [`write_deltas`] was given, which began at `first`. Returns `None`
/// if the bytes are malformed.
pub fn read_deltas(mut from: &[u8], mut first: Offset, out: &mut Vec<u8>) -> Option<()> {
    let (mut heads, mut rests, mut time) = (Delta::default(), Delta::default(), Timestamp(0));
    while !from.is_empty() {
        let (checksum, start) = (from.split_off(..CHECKSUM.len())?, out.len());
        let count = u32::try_from(varint::take(&mut from)?).ok().filter(|&it| it > 0)?;
        time.0 = time.0.wrapping_add_signed(varint::take(&mut from)?);
        let max_timestamp = Timestamp(time.0.wrapping_add_signed(varint::take(&mut from)?));
        out.resize(start + RecordBatch::HEADER_BYTES, 0);
        for _ in 0..count {
            let (at, head_len) = (out.len(), varint::take(&mut from)?.try_into().ok()?);
            append(heads.read(head_len, &mut from)?, out);
            append(rests.read(record_len(&out[at..])?.checked_sub(head_len)?, &mut from)?, out);
        }
        let (span, len, compacted, is_packed) = (count, out.len() - start, None, false);
        let batch =
            RecordBatch { first, span, count, time, max_timestamp, len, compacted, is_packed };
        batch.write_fields(&mut out[start..]);
        out[start..][CHECKSUM].copy_from_slice(checksum);
        first = batch.end();
    }
    Some(())
}

fn append((start, rest): (&[u8], &[u8]), out: &mut Vec<u8>) {
    out.extend_from_slice(start);
    out.extend_from_slice(rest);
}

/// The size of the record that begins here, with its length.
fn record_len(bytes: &[u8]) -> Option<usize> {
    let mut rest = bytes;
    let len = usize::try_from(varint::take(&mut rest)?).ok()?;
    len.checked_add(bytes.len() - rest.len())
}

/// Where the record's value begins.
fn head_len(record: &[u8]) -> Option<usize> {
    let mut rest = record;
    // Its length, its attributes, its timestamp and its offset.
    (0..4).try_for_each(|_| varint::take(&mut rest).map(drop))?;
    let key_len = varint::take(&mut rest)?.max(0);
    rest.split_off(..usize::try_from(key_len).ok()?)?;
    varint::take(&mut rest)?;
    Some(record.len() - rest.len())
}

#[cfg(test)]
mod tests {
    use kore_model::Event;

    use super::*;
    use crate::{Compacted, Record, encode_compacted};

    #[test]
    fn a_compacted_record_batch_has_no_deltas() {
        let (time, mut bytes) = (Timestamp(5), Vec::new());
        let compacted = Compacted { clean_to: Offset(9), is_purged: false, tombstones_since: None };
        let record = Record { offset: Offset(0), time, event: Event::new("key", "value") };
        encode_compacted(Offset(0)..Offset(1), time, compacted, &[record], &mut bytes);
        assert_eq!(write_deltas([&bytes[..]], &mut Vec::new()), None);
    }
}
