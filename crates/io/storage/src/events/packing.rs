//! Compresses record batches on their way into a segment, and restores them on their way out.
//!
//! A *run* of consecutive record batches becomes the body of one *packed* record batch, which covers
//! all their offsets. So the index, the salt, recovery and salvage treat it like any other.
//!
//! - Unpacking gives the very bytes that were packed. So replicas may pack different runs, or none,
//!   and still serve the same bytes.
//! - A compressed bundle is a packed record batch too, from its append on.
//! - A run that zstd hardly shrinks may be packed as deltas, which leave out what repeats. Damage to such
//!   a run costs only the record batches that it touches.
//! - A packed record batch never leaves the store.
//!
//! See `journal/compression.md` and `journal/runs-read-from-both-ends.md`.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use kore_model::{Bundle, Compression, Offset, Timestamp};
use kore_records::RecordBatch;

use super::record_set::{RECORD_BATCH_BYTES_MAX, RecordBatchRef};
use super::salt::Salt;
use super::salvage::LocatedBatch;

/// The first byte of a body that is one zstd frame of whole record batches.
const RUN: u8 = 0;
/// The first byte of a body that is a [`Bundle`], and stands for one record batch.
const BUNDLE: u8 = 1;
/// The first byte of a body that is [deltas](kore_records::write_deltas) of whole record batches.
const DELTAS: u8 = 2;
/// A read unpacks a whole run, and deltas gain little from a longer one than this.
pub const DELTA_RUN_BYTES: usize = 32 << 10;
/// A run is packed as deltas if that leaves at most this much of it.
const DELTAS_PERCENT_MAX: usize = 98;
/// A shorter run could hardly pay for another header.
const RUN_BYTES_MIN: usize = 256;
const RUN_BYTES_MAX: usize = 2 * RECORD_BATCH_BYTES_MAX;
/// After a run that did not shrink, this many times its size is not even tried.
const SKIP_FACTOR: usize = 32;
/// A copy of a run is packed if that leaves at most this much of it.
const COPY_PERCENT_MAX: usize = 97;

thread_local! {
    static IS_HURRIED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, and packs nothing on this thread meanwhile. A shard's thread has no time for that.
pub fn without_packing<T>(work: impl FnOnce() -> T) -> T {
    IS_HURRIED.set(true);
    let result = work();
    IS_HURRIED.set(false);
    result
}

/// Packs the runs of one segment, and spends little on events that do not shrink.
#[derive(Clone, Copy, Debug, Default)]
pub struct Packer {
    skip_bytes: usize,
    /// The size of the last run that did not shrink. A much longer one still may.
    failed_bytes: usize,
}

impl Packer {
    /// Appends the run to `out` as a packed record batch and returns that one's header, if zstd saves
    /// enough. Its producer may have compressed a run that `is_copy`, so that is always tried, and hardly
    /// needs to save anything.
    pub fn pack(
        &mut self,
        run: &[RecordBatchRef],
        out: &mut Vec<u8>,
        is_copy: bool,
    ) -> Option<RecordBatch> {
        let (at, plain_len) = (out.len(), len_of(run));
        if (!is_copy && self.skip_bytes > 0 && plain_len <= 2 * self.failed_bytes) || !may_pack(run)
        {
            self.skip_bytes = self.skip_bytes.saturating_sub(plain_len);
            return None;
        }
        run.iter().for_each(|it| out.extend_from_slice(it.bytes));
        let body = match is_copy {
            true => kore_compression::shrink_to(&out[at..], COPY_PERCENT_MAX),
            false => kore_compression::shrink(&out[at..]),
        };
        out.truncate(at);
        let Some(body) = body else {
            (self.failed_bytes, self.skip_bytes) = (plain_len, plain_len * SKIP_FACTOR);
            return None;
        };
        begin_packed(RUN, out);
        out.extend_from_slice(&body);
        end_packed(run, &mut out[at..])
    }
}

/// Like [`Packer::pack`], as deltas.
pub fn pack_deltas(run: &[RecordBatchRef], salt: Salt, out: &mut Vec<u8>) -> Option<RecordBatch> {
    let (at, salt) = (out.len(), salt.secret().filter(|_| may_pack(run))?);
    begin_packed(DELTAS, out);
    let written = kore_records::write_deltas(run.iter().map(|it| it.bytes), salt, out);
    if written.is_none() || out.len() - at > len_of(run) * DELTAS_PERCENT_MAX / 100 {
        out.truncate(at);
        return None;
    }
    end_packed(run, &mut out[at..])
}

/// Appends to `out` the record batches that are left at both ends of `damaged`, if runs of deltas were stored
/// there. It must have been whole stored record batches, of exactly these offsets.
pub fn salvage_deltas(
    damaged: &[u8],
    offsets: Range<Offset>,
    salt: Salt,
    out: &mut Vec<u8>,
) -> Vec<LocatedBatch> {
    let body = damaged.get(RecordBatch::HEADER_BYTES + size_of_val(&DELTAS)..).unwrap_or_default();
    let found = salt.secret().map(|salt| kore_records::salvage_deltas(body, offsets, salt, out));
    found.unwrap_or_default()
}

fn len_of(run: &[RecordBatchRef]) -> usize {
    run.iter().map(|it| it.bytes.len()).sum()
}

fn may_pack(run: &[RecordBatchRef]) -> bool {
    let Some((first, last)) = run.first().zip(run.last()) else { return false };
    !last.batch.is_packed
        && !IS_HURRIED.get()
        && (RUN_BYTES_MIN..=RUN_BYTES_MAX).contains(&len_of(run))
        && last.batch.end().0 - first.batch.first.0 <= RecordBatch::SPAN_MAX
}

fn begin_packed(kind: u8, out: &mut Vec<u8>) {
    out.resize(out.len() + RecordBatch::HEADER_BYTES, 0);
    out.push(kind);
}

/// Writes the header of `whole`, which stands for the run.
fn end_packed(run: &[RecordBatchRef], whole: &mut [u8]) -> Option<RecordBatch> {
    let (first, last) = (run.first()?.batch.first, run.last()?.batch);
    let (span, len) = ((last.end().0 - first.0) as u32, whole.len());
    let max_timestamp = run.iter().map(|it| it.batch.max_timestamp).max()?;
    let (count, time, compacted, is_packed) = (span, last.time, None, true);
    let packed = RecordBatch { first, span, count, time, max_timestamp, len, compacted, is_packed };
    packed.write_header(whole);
    Some(packed)
}

/// Unpacks those of the verified `batches` that a read from `from` may need for `max_bytes`. Returns
/// a buffer, and its record batches. One that cannot be unpacked is left out, like a damaged one.
pub fn unpack(
    bytes: Bytes,
    batches: Vec<LocatedBatch>,
    from: Offset,
    max_bytes: usize,
) -> (Bytes, Vec<LocatedBatch>) {
    if !batches.iter().any(|(_, batch)| batch.is_packed) {
        return (bytes, batches);
    }
    let (mut out, mut located, mut wanted_bytes) = (Vec::new(), Vec::new(), 0);
    for (at, batch) in batches.into_iter().filter(|(_, batch)| from < batch.end()) {
        let (stored, known) = (&bytes[at..at + batch.len], located.len());
        if batch.is_packed {
            located.extend(
                unpack_into(&bytes.slice_ref(stored), &batch, &mut out).unwrap_or_default(),
            );
        } else {
            located.push((out.len(), batch));
            out.extend_from_slice(stored);
        }
        let wanted = located[known..].iter().filter(|(_, batch)| from < batch.end());
        wanted_bytes += wanted.map(|(_, batch)| batch.len).sum::<usize>();
        if wanted_bytes > max_bytes {
            break;
        }
    }
    (out.into(), located)
}

/// The headers of the record batches that the verified `batches` stand for. It unpacks one at a time,
/// because an extent of 64 KiB can stand for a gigabyte.
pub fn unpacked_headers(
    bytes: Vec<u8>,
    batches: Vec<LocatedBatch>,
) -> impl Iterator<Item = RecordBatch> {
    let bytes = Bytes::from(bytes);
    let unpack_one = move |it| unpack(bytes.clone(), vec![it], Offset(0), usize::MAX).1;
    batches.into_iter().flat_map(unpack_one).map(|(_, batch)| batch)
}

/// The packed record batch that stands for the bundle's events.
pub fn pack_bundle(first: Offset, time: Timestamp, bundle: &Bundle) -> Bytes {
    let mut out = Vec::with_capacity(2 * RecordBatch::HEADER_BYTES + bundle.records.len());
    out.resize(RecordBatch::HEADER_BYTES, 0);
    let mut out = postcard::to_io(&(BUNDLE, bundle), out).expect("memory has no limit");
    let Bundle { count, max_timestamp, .. } = *bundle;
    let (span, len, compacted, is_packed) = (count, out.len(), None, true);
    RecordBatch { first, span, count, time, max_timestamp, len, compacted, is_packed }
        .write_header(&mut out);
    out.into()
}

/// Appends to `out` the record batches that `stored` stands for. They must be valid, and cover exactly
/// its offsets.
pub fn unpack_into(
    stored: &Bytes,
    packed: &RecordBatch,
    out: &mut Vec<u8>,
) -> Option<Vec<LocatedBatch>> {
    let (mut at, mut next, mut run) = (out.len(), packed.first, Vec::new());
    match stored[RecordBatch::HEADER_BYTES..].split_first()? {
        (&RUN, body) => {
            let body = stored.slice_ref(body);
            out.extend_from_slice(
                &kore_compression::decompress(Compression::Zstd, body, RUN_BYTES_MAX).ok()?,
            )
        }
        (&DELTAS, body) => kore_records::read_deltas(body, packed.first, out)?,
        (&BUNDLE, body) => {
            let bundle: Bundle<&[u8]> = postcard::from_bytes(body).ok()?;
            let events = kore_compression::events_of(
                &bundle.with_records(stored.slice_ref(bundle.records)),
            )?;
            out.reserve(kore_records::encoded_len(packed.time, &events));
            kore_records::encode(packed.first, packed.time, &events, out);
        }
        _ => return None,
    }
    while at < out.len() {
        let batch = RecordBatch::verify(&out[at..]).ok().filter(|it| it.first == next)?;
        run.push((at, batch));
        (at, next) = (at + batch.len, batch.end());
    }
    (next == packed.end()).then_some(run)
}
