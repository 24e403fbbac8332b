//! Runs a batch's events as a bundle, as the Kafka listener does with a large record batch.
//!
//! The history has the batch as its client wrote it, so the oracle holds a bundle to the same rules.

use kore_model::{
    Append, Bundle, BundleAppend, Catalog, Compression, EventOffset, Offset, Request, Response,
};
use kore_records::RecordBatch;

/// The request with a bundle for its events, and their number. They must be for one stream partition,
/// and have producers' timestamps, which only a run with bundles gives them.
pub(super) fn bundled(request: &Request, catalog: &Catalog) -> Option<(Request, u32)> {
    let Request::Batch(batch) = request else { return None };
    let target = |it: &Append| {
        it.event.created?;
        Some((it.stream.clone(), catalog.stream(&it.stream).ok()?.partition_of(it)))
    };
    let first = batch.events.first()?;
    let (stream, partition) =
        target(first).filter(|to| batch.events.iter().all(|it| target(it).as_ref() == Some(to)))?;
    let (mut batch, mut encoded, base_timestamp) =
        (batch.clone(), Vec::new(), first.event.created?);
    let events = Vec::from_iter(batch.events.drain(..).map(|it| it.event));
    kore_records::encode(Offset(0), base_timestamp, &events, &mut encoded);
    let RecordBatch { count, max_timestamp, .. } = RecordBatch::peek(&encoded).ok()?;
    let plain = encoded.split_off(RecordBatch::HEADER_BYTES);
    let (compression, records) = match kore_compression::shrink(&plain) {
        Some(shrunk) => (Compression::Zstd, shrunk.into()),
        None => (Compression::None, plain.into()),
    };
    let bundle = Bundle { count, base_timestamp, max_timestamp, compression, records };
    batch.bundle = Some(BundleAppend { stream, partition, bundle }.into());
    Some((Request::Batch(batch), count))
}

/// A bundle's receipt has only its first offset. This adds the others, as a Kafka producer does.
pub(super) fn fill_receipt(response: &mut Response, count: u32) {
    if let Response::Final(Ok(receipt)) = response
        && let [first] = receipt.events[..]
    {
        let nth = |nth| EventOffset { offset: Offset(first.offset.0 + u64::from(nth)), ..first };
        receipt.events.extend((1..count).map(nth));
    }
}
