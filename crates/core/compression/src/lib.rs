//! Kafka's four codecs, and the events of a [`Bundle`]. Decompression stops at a limit, whatever its
//! input claims.

use std::cell::RefCell;
use std::io::{self, Read};

use bytes::Bytes;
use kore_model::{Bundle, Compression, Event, limits};
use thiserror::Error;
use zstd::zstd_safe::{self, CCtx, DCtx};

const LEVEL: i32 = 1;
/// Compression is worth its cost to readers only if it leaves at most this percentage.
const SHRUNK_PERCENT_MAX: usize = 70;
/// A zstd frame that does not state its size is first given room for this many times its own.
const USUAL_RATIO_MAX: usize = 24;
/// The Java client's Snappy framing starts with these bytes. Two version numbers follow, and then
/// blocks, each after its length.
const SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";
const SNAPPY_HEADER_BYTES: usize = SNAPPY_MAGIC.len() + 8;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = CCtx::create().into();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = DCtx::create().into();
}

/// Why some bytes cannot be decompressed.
#[derive(Debug, Error)]
pub enum DecompressError {
    #[error("a record batch is over {0} bytes, uncompressed")]
    TooLarge(usize),
    #[error(transparent)]
    Malformed(#[from] io::Error),
}

/// The decompressed bytes, or `None` if they would exceed the limit.
type Decompressed = io::Result<Option<Bytes>>;

/// Compresses the bytes with zstd, if that saves enough.
pub fn shrink(plain: &[u8]) -> Option<Vec<u8>> {
    shrink_to(plain, SHRUNK_PERCENT_MAX)
}

/// Compresses the bytes with zstd, if that leaves at most this percentage of them.
pub fn shrink_to(plain: &[u8], percent: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
    COMPRESSOR.with_borrow_mut(|it| it.compress(&mut out, plain, LEVEL)).ok()?;
    (out.len() <= plain.len() * percent / 100).then_some(out)
}

pub fn decompress(
    codec: Compression,
    bytes: Bytes,
    limit: usize,
) -> Result<Bytes, DecompressError> {
    let decompressed = match codec {
        Compression::None => (bytes.len() <= limit).then_some(bytes),
        Compression::Gzip => read(flate2::bufread::MultiGzDecoder::new(&bytes[..]), limit)?,
        Compression::Snappy => snappy(&bytes, limit)?,
        Compression::Lz4 => read(lz4_flex::frame::FrameDecoder::new(&bytes[..]), limit)?,
        Compression::Zstd => zstd(&bytes, limit)?,
    };
    decompressed.ok_or(DecompressError::TooLarge(limit))
}

/// Returns `None` if the bundle is malformed.
pub fn events_of(bundle: &Bundle) -> Option<Vec<Event>> {
    let plain = decompress(bundle.compression, bundle.records.clone(), limits::BATCH_BYTES).ok()?;
    let mut events =
        Vec::with_capacity((bundle.count as usize).min(limits::SINGLE_PARTITION_EVENTS));
    for record in kore_records::decode_records(bundle.count, bundle.base_timestamp, plain) {
        let event = record.ok()?.event;
        events.push(Event { created: event.created.or(Some(bundle.base_timestamp)), ..event });
    }
    Some(events)
}

/// A single pass needs no window of its own, which takes longer to allocate than most frames to read.
fn zstd(bytes: &[u8], limit: usize) -> Decompressed {
    let stated = zstd_safe::get_frame_content_size(bytes).ok().flatten();
    let room = stated.map_or(bytes.len() * USUAL_RATIO_MAX, |it| it as usize);
    let mut out = Vec::with_capacity(room.min(limit));
    if DECOMPRESSOR.with_borrow_mut(|it| it.decompress(&mut out, bytes)).is_ok() {
        out.shrink_to_fit();
        return Ok(Some(out.into()));
    }
    read(zstd::Decoder::with_buffer(bytes)?, limit)
}

fn read(decoder: impl Read, limit: usize) -> Decompressed {
    let mut out = Vec::new();
    decoder.take(limit as u64 + 1).read_to_end(&mut out)?;
    Ok((out.len() <= limit).then(|| out.into()))
}

fn snappy(bytes: &[u8], limit: usize) -> Decompressed {
    let framed =
        bytes.starts_with(SNAPPY_MAGIC).then(|| bytes.get(SNAPPY_HEADER_BYTES..)).flatten();
    let (mut rest, mut out) = (framed.unwrap_or(bytes), Vec::new());
    while !rest.is_empty() {
        let mut len = rest.len();
        if framed.is_some() {
            let mut length = [0; 4];
            rest.read_exact(&mut length)?;
            len = u32::from_be_bytes(length) as usize;
        }
        let block = rest.split_off(..len).ok_or(io::ErrorKind::UnexpectedEof)?;
        let (start, more) = (out.len(), snap::raw::decompress_len(block)?);
        if start + more > limit {
            return Ok(None);
        }
        out.resize(start + more, 0);
        snap::raw::Decoder::new().decompress(block, &mut out[start..])?;
    }
    Ok(Some(out.into()))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn every_form(plain: &[u8]) -> [(Compression, Vec<u8>); 6] {
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        let mut lz4 = lz4_flex::frame::FrameEncoder::new(Vec::new());
        gzip.write_all(plain).and(lz4.write_all(plain)).unwrap();
        let snappy = |block| snap::raw::Encoder::new().compress_vec(block).unwrap();
        let mut java = [SNAPPY_MAGIC, &[0, 0, 0, 1, 0, 0, 0, 1]].concat();
        for block in plain.chunks(32 << 10).map(snappy) {
            java.extend([&(block.len() as u32).to_be_bytes(), &block[..]].concat());
        }
        [
            (Compression::None, plain.into()),
            (Compression::Gzip, gzip.finish().unwrap()),
            (Compression::Snappy, snappy(plain)),
            (Compression::Snappy, java),
            (Compression::Lz4, lz4.finish().unwrap()),
            (Compression::Zstd, zstd::encode_all(plain, 1).unwrap()),
        ]
    }

    #[test]
    fn each_codec_yields_up_to_the_limit_and_no_more() {
        let plain = b"paid ".repeat(30_000);
        for (codec, packed) in every_form(&plain) {
            let decompress = |limit| decompress(codec, packed.clone().into(), limit);
            assert_eq!(decompress(plain.len()).unwrap(), plain, "{codec:?}");
            assert!(
                matches!(decompress(plain.len() - 1), Err(DecompressError::TooLarge(_))),
                "{codec:?}"
            );
        }
    }
}
