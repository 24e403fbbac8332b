//! Kafka's four codecs. Decompression stops at a limit, whatever its input claims.

use std::io::{self, Read};

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;

use crate::error::KafkaError;

/// The Java client's Snappy framing starts with these bytes. Two version numbers follow, and then
/// blocks, each after its length.
const SNAPPY_MAGIC: &[u8] = b"\x82SNAPPY\0";
const SNAPPY_HEADER_BYTES: usize = SNAPPY_MAGIC.len() + 8;

/// The codec of a record batch, in the order of Kafka's IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

/// The decompressed bytes, or `None` if they would exceed the limit.
type Decompressed = io::Result<Option<Bytes>>;

impl Compression {
    pub fn from_id(number: u16) -> Result<Self, Code> {
        let all = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];
        all.get(usize::from(number)).copied().ok_or(Code::UnsupportedCompressionType)
    }

    pub fn decompress(self, bytes: Bytes, limit: usize) -> Result<Bytes, KafkaError> {
        let decompressed = match self {
            Self::None => Ok((bytes.len() <= limit).then_some(bytes)),
            Self::Gzip => read(flate2::bufread::MultiGzDecoder::new(&bytes[..]), limit),
            Self::Snappy => snappy(&bytes, limit),
            Self::Lz4 => read(lz4_flex::frame::FrameDecoder::new(&bytes[..]), limit),
            Self::Zstd => zstd::Decoder::with_buffer(&bytes[..]).and_then(|it| read(it, limit)),
        };
        let too_large = || format!("a record batch is over {limit} bytes, uncompressed");
        let decompressed = decompressed.map_err(|why| KafkaError::new(Code::InvalidRecord, why))?;
        decompressed.ok_or_else(|| KafkaError::new(Code::MessageTooLarge, too_large()))
    }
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
            let decompress =
                |limit| codec.decompress(packed.clone().into(), limit).map_err(|it| it.code);
            assert_eq!(decompress(plain.len()), Ok(plain.clone().into()), "{codec:?}");
            assert_eq!(decompress(plain.len() - 1), Err(Code::MessageTooLarge), "{codec:?}");
        }
    }
}
