//! Stores a run of record batches without what their headers and records repeat.
//!
//! ```text
//! run:          the template; its record batches; the template again
//! template:     the first commit time, how the first record's head and rest begin, and the salt
//! record batch: its masked checksum; as varints its count, its time less the template's, and its greatest
//!               timestamp less its time; its records; the size of all that, as a varint that is written backwards
//! record:       the length of its head, which ends where its value begins; the head; the rest
//! ```
//!
//! - A record batch's heads and rests are each a series of [`Delta`]s that starts from the template. So it
//!   depends on no other record batch, and a damaged run can be read from both ends.
//! - Reading gives the very bytes that were written, with their own checksums.
//! - A checksum is masked with the salt and the first offset. So neither a producer's forgery nor a record
//!   batch of other offsets passes it.
//!
//! See `journal/runs-read-from-both-ends.md`.

use std::ops::Range;

use kore_model::{Delta, Offset, Timestamp};

use crate::header::{CHECKSUM, PRODUCER};
use crate::{RecordBatch, varint};

const TEMPLATE_BYTES: usize = size_of::<u64>() + 2 * Delta::BYTES + size_of::<u32>();

/// What each record batch of a run is compared with.
struct Template {
    time: Timestamp,
    heads: Delta,
    rests: Delta,
    salt: u32,
}

/// Appends these consecutive record batches. Returns `None`, and leaves some bytes in `out`, if one is
/// compacted, packed or malformed. No producer may know the salt.
pub fn write_deltas<'a>(
    run: impl IntoIterator<Item = &'a [u8]>,
    salt: u32,
    out: &mut Vec<u8>,
) -> Option<()> {
    let mut run = run.into_iter().peekable();
    let stored = Template::encode(run.peek()?, salt)?;
    let template = Template::decode(&stored);
    out.extend_from_slice(&stored);
    run.try_for_each(|batch| template.write(batch, out))?;
    out.extend_from_slice(&stored);
    Some(())
}

/// Appends the record batches that [`write_deltas`] was given, which began at `first`. The caller must
/// verify them. Returns `None` if the bytes are malformed.
pub fn read_deltas(run: &[u8], mut first: Offset, out: &mut Vec<u8>) -> Option<()> {
    let (stored, rest) = run.split_first_chunk()?;
    let (template, (mut from, _)) =
        (Template::decode(stored), rest.split_last_chunk::<TEMPLATE_BYTES>()?);
    while !from.is_empty() {
        first = template.read(&mut from, |_| Some(first), out)?.end();
    }
    Some(())
}

/// Appends the verified record batches that come before the first damage in `bytes`, and after the last.
/// Returns them in order, each with its position in `out`.
///
/// The bytes may be anything, but must have stood for exactly `offsets`. Record batches are found at their
/// start if they began with a run of this salt, and at their end if they ended with one.
pub fn salvage_deltas(
    bytes: &[u8],
    mut offsets: Range<Offset>,
    salt: u32,
    out: &mut Vec<u8>,
) -> Vec<(usize, RecordBatch)> {
    let open =
        |(stored, rest)| Some((Template::decode(stored), rest)).filter(|it| it.0.salt == salt);
    let (mut found, mut last_ones) = (Vec::new(), Vec::new());
    if let Some((template, mut from)) = bytes.split_first_chunk().and_then(open) {
        while let Some(next) = template.verified(&mut from, |_| Some(offsets.start), out)
            && next.1.end() <= offsets.end
        {
            offsets.start = next.1.end();
            found.push(next);
        }
    }
    if let Some((template, mut before)) = bytes.split_last_chunk().and_then(|it| open((it.1, it.0)))
    {
        let first_of = |end: Offset| move |count| end.0.checked_sub(count).map(Offset);
        while let Some(mut from) = split_off_last(&mut before)
            && let Some(next) = template.verified(&mut from, first_of(offsets.end), out)
            && next.1.first >= offsets.start
        {
            offsets.end = next.1.first;
            last_ones.push(next);
        }
    }
    found.extend(last_ones.into_iter().rev());
    found
}

impl Template {
    /// The stored template of a run that begins with this record batch.
    fn encode(batch: &[u8], salt: u32) -> Option<[u8; TEMPLATE_BYTES]> {
        let mut stored = RecordBatch::peek(batch).ok()?.time.0.to_le_bytes().to_vec();
        for part in take_record(&mut &batch[RecordBatch::HEADER_BYTES..])? {
            stored.extend(part.iter().copied().chain(std::iter::repeat(0)).take(Delta::BYTES));
        }
        stored.extend(salt.to_le_bytes());
        stored.try_into().ok()
    }

    fn decode(stored: &[u8; TEMPLATE_BYTES]) -> Self {
        let (time, rest) = stored.split_first_chunk().expect("it has a fixed size");
        let (parts, salt) = rest.split_last_chunk().expect("it has a fixed size");
        let [mut heads, mut rests] = <[Delta; 2]>::default();
        heads.write(&parts[..Delta::BYTES], &mut Vec::new());
        rests.write(&parts[Delta::BYTES..], &mut Vec::new());
        let (time, salt) = (Timestamp(u64::from_le_bytes(*time)), u32::from_le_bytes(*salt));
        Self { time, heads, rests, salt }
    }

    /// Masks a checksum, or takes the mask off.
    fn masked(&self, checksum: &[u8], first: Offset) -> [u8; 4] {
        let mask = (self.salt ^ first.0 as u32).to_le_bytes();
        std::array::from_fn(|nth| checksum[nth] ^ mask[nth])
    }

    fn write(&self, bytes: &[u8], out: &mut Vec<u8>) -> Option<()> {
        let RecordBatch { first, count, time, max_timestamp, .. } =
            RecordBatch::peek(bytes).ok()?;
        if bytes[PRODUCER] != [0xff; PRODUCER.end - PRODUCER.start] {
            return None;
        }
        let (mut heads, mut rests, start) = (self.heads.clone(), self.rests.clone(), out.len());
        out.extend_from_slice(&self.masked(&bytes[CHECKSUM], first));
        varint::push(count.into(), out);
        varint::push(time.0.wrapping_sub(self.time.0).cast_signed(), out);
        varint::push(max_timestamp.0.wrapping_sub(time.0).cast_signed(), out);
        let mut records = &bytes[RecordBatch::HEADER_BYTES..];
        for _ in 0..count {
            let [head, rest] = take_record(&mut records)?;
            varint::push(head.len() as i64, out);
            heads.write(head, out);
            rests.write(rest, out);
        }
        let end = out.len();
        varint::push((end - start) as i64, out);
        out[end..].reverse();
        records.is_empty().then_some(())
    }

    /// Takes one record batch off `from`, and appends it to `out`. `first_of` is given its count.
    fn read(
        &self,
        from: &mut &[u8],
        first_of: impl FnOnce(u64) -> Option<Offset>,
        out: &mut Vec<u8>,
    ) -> Option<RecordBatch> {
        let (mut heads, mut rests, left) = (self.heads.clone(), self.rests.clone(), from.len());
        let (checksum, start) = (from.split_off(..CHECKSUM.len())?, out.len());
        let count = u32::try_from(varint::take(from)?).ok().filter(|&it| it > 0)?;
        let first = first_of(count.into())?;
        let time = Timestamp(self.time.0.wrapping_add_signed(varint::take(from)?));
        let max_timestamp = Timestamp(time.0.wrapping_add_signed(varint::take(from)?));
        out.resize(start + RecordBatch::HEADER_BYTES, 0);
        for _ in 0..count {
            let (at, head_len) = (out.len(), varint::take(from)?.try_into().ok()?);
            append(heads.read(head_len, from)?, out);
            append(rests.read(record_len(&out[at..])?.checked_sub(head_len)?, from)?, out);
        }
        from.split_off(..varint::len((left - from.len()) as i64))?;
        let (span, len, compacted, is_packed) = (count, out.len() - start, None, false);
        let batch =
            RecordBatch { first, span, count, time, max_timestamp, len, compacted, is_packed };
        batch.write_fields(&mut out[start..]);
        out[start..][CHECKSUM].copy_from_slice(&self.masked(checksum, first));
        Some(batch)
    }

    /// The same, with its position in `out`, if it matches its checksum.
    fn verified(
        &self,
        from: &mut &[u8],
        first_of: impl FnOnce(u64) -> Option<Offset>,
        out: &mut Vec<u8>,
    ) -> Option<(usize, RecordBatch)> {
        let at = out.len();
        let batch = self.read(from, first_of, out)?;
        RecordBatch::matches_checksum(&out[at..]).then_some((at, batch))
    }
}

/// Takes the last stored record batch off `bytes`, by the size with which it ends.
fn split_off_last<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let forwards = Vec::from_iter(bytes.iter().rev().take(varint::len(i64::MAX)).copied());
    let size = varint::take(&mut &forwards[..])?;
    let whole = usize::try_from(size).ok()?.checked_add(varint::len(size))?;
    bytes.split_off(bytes.len().checked_sub(whole)?..)
}

/// Takes one record off `records`, and returns its head and its rest.
fn take_record<'a>(records: &mut &'a [u8]) -> Option<[&'a [u8]; 2]> {
    let record = records.split_off(..record_len(records)?)?;
    Some(record.split_at(head_len(record)?).into())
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

    const SALT: u32 = 0x5a17_0a5e;

    /// A run of one event at offset 7.
    fn run(salt: u32) -> Vec<u8> {
        let (mut batch, mut run) = (Vec::new(), Vec::new());
        crate::encode(Offset(7), Timestamp(5), &[Event::new("merchant", "paid")], &mut batch);
        write_deltas([&batch[..]], salt, &mut run).map(|()| run).unwrap()
    }

    fn salvaged(run: &[u8], first: u64) -> usize {
        salvage_deltas(run, Offset(first)..Offset(first + 1), SALT, &mut Vec::new()).len()
    }

    #[test]
    fn a_run_is_salvaged_only_for_its_own_offsets() {
        assert_eq!([6, 7, 8].map(|first| salvaged(&run(SALT), first)), [0, 1, 0]);
    }

    #[test]
    fn neither_a_forged_run_nor_a_forged_record_batch_in_a_true_run_is_salvaged() {
        let mut forged = run(0);
        assert_eq!(salvaged(&forged, 7), 0);
        let template_at = forged.len() - TEMPLATE_BYTES;
        forged[template_at..].copy_from_slice(&run(SALT)[template_at..]);
        assert_eq!(salvaged(&forged, 7), 0);
    }

    #[test]
    fn a_compacted_record_batch_has_no_deltas() {
        let (time, mut bytes) = (Timestamp(5), Vec::new());
        let compacted = Compacted { clean_to: Offset(9), is_purged: false, tombstones_since: None };
        let record = Record { offset: Offset(0), time, event: Event::new("key", "value") };
        encode_compacted(Offset(0)..Offset(1), time, compacted, &[record], &mut bytes);
        assert_eq!(write_deltas([&bytes[..]], SALT, &mut Vec::new()), None);
    }
}
