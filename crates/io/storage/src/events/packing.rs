//! Compresses record batches on their way into a segment, and restores them on their way out.
//!
//! A *run* of consecutive record batches becomes the body of one *packed* record batch, which covers
//! all their offsets. So the index, the salt, recovery and salvage treat it like any other.
//!
//! - Unpacking gives the very bytes that were packed. So replicas may pack different runs, or none,
//!   and still serve the same bytes.
//! - A packed record batch never leaves its segment.
//!
//! See `journal/compression.md`.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use kore_model::Offset;
use kore_records::RecordBatch;
use zstd::zstd_safe::{self, CCtx, DCtx};

use super::record_set::{RECORD_BATCH_BYTES_MAX, RecordBatchRef};
use super::salvage::LocatedBatch;

/// The first byte of a body that is one zstd frame of whole record batches.
const RUN: u8 = 0;
const LEVEL: i32 = 1;
/// A shorter run could hardly pay for another header.
const RUN_BYTES_MIN: usize = 256;
const RUN_BYTES_MAX: usize = 2 * RECORD_BATCH_BYTES_MAX;
/// A run stays as it is, unless packing leaves at most this percentage of it.
const PACKED_PERCENT_MAX: usize = 70;
/// After a run that did not shrink, this many times its size is not even tried.
const SKIP_FACTOR: usize = 32;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = CCtx::create().into();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = DCtx::create().into();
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
}

impl Packer {
    /// `run` is in `out`, from `at` to its end. Replaces it there by a packed record batch and returns
    /// that one's header, if that saves enough.
    pub fn pack(
        &mut self,
        run: &[RecordBatchRef],
        out: &mut Vec<u8>,
        at: usize,
    ) -> Option<RecordBatch> {
        let (plain, first, last) = (&out[at..], run.first()?.batch.first, run.last()?.batch);
        let span = last.end().0 - first.0;
        if self.skip_bytes > 0
            || IS_HURRIED.get()
            || !(RUN_BYTES_MIN..=RUN_BYTES_MAX).contains(&plain.len())
            || span > RecordBatch::SPAN_MAX
        {
            self.skip_bytes = self.skip_bytes.saturating_sub(plain.len());
            return None;
        }
        let mut body = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
        COMPRESSOR.with_borrow_mut(|it| it.compress(&mut body, plain, LEVEL)).ok()?;
        let len = RecordBatch::HEADER_BYTES + 1 + body.len();
        if len > plain.len() * PACKED_PERCENT_MAX / 100 {
            self.skip_bytes = plain.len() * SKIP_FACTOR;
            return None;
        }
        let (span, max_timestamp) =
            (span as u32, run.iter().map(|it| it.batch.max_timestamp).max()?);
        let (count, time, compacted, is_packed) = (span, last.time, None, true);
        let packed =
            RecordBatch { first, span, count, time, max_timestamp, len, compacted, is_packed };
        out.truncate(at + RecordBatch::HEADER_BYTES);
        out.push(RUN);
        out.extend_from_slice(&body);
        packed.write_header(&mut out[at..]);
        Some(packed)
    }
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
            located.extend(unpack_run(stored, &batch, &mut out).unwrap_or_default());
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

/// The headers of the record batches that the verified `batches` stand for.
pub fn unpacked_headers(
    bytes: Vec<u8>,
    batches: Vec<LocatedBatch>,
) -> impl Iterator<Item = RecordBatch> {
    unpack(bytes.into(), batches, Offset(0), usize::MAX).1.into_iter().map(|(_, batch)| batch)
}

/// Appends the run to `out`. It must be valid record batches that cover exactly `packed`'s offsets.
fn unpack_run(stored: &[u8], packed: &RecordBatch, out: &mut Vec<u8>) -> Option<Vec<LocatedBatch>> {
    let body = stored[RecordBatch::HEADER_BYTES..].strip_prefix(&[RUN])?;
    let size = zstd_safe::get_frame_content_size(body).ok()??;
    out.reserve(usize::try_from(size).ok().filter(|&size| size <= RUN_BYTES_MAX)?);
    let (mut at, mut next, mut run) = (out.len(), packed.first, Vec::new());
    let mut end = std::io::Cursor::new(&mut *out);
    end.set_position(at as u64);
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&mut end, body)).ok()?;
    while at < out.len() {
        let batch = RecordBatch::verify(&out[at..]).ok().filter(|it| it.first == next)?;
        run.push((at, batch));
        (at, next) = (at + batch.len, batch.end());
    }
    (next == packed.end()).then_some(run)
}
