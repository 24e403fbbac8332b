//! A few bytes with a format version and a checksum: `KORE`, version, length, bytes, checksum.
//!
//! This layout is the same in every version. The checksum is tested first, so a flipped bit in
//! the version is damage, and is not mistaken for a file from a newer Kore.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

const MAGIC: &[u8] = b"KORE";
/// The version of everything in a data directory. Raise it whenever the bytes of any file change,
/// and that includes the cluster's map and the records in the log.
pub const FORMAT: u32 = 2;

pub fn encode(bytes: &[u8]) -> Vec<u8> {
    let mut encoded = MAGIC.to_vec();
    encoded.put_u32_le(FORMAT);
    encoded.put_u32_le(bytes.len().try_into().expect("a small file is under 4 GiB"));
    encoded.put_slice(bytes);
    encoded.put_u64_le(xxh3_64(&encoded));
    encoded
}

/// The bytes that were sealed, or `None` if they are damaged. Whatever follows is ignored.
pub fn decode<'a>(path: &str, encoded: &'a [u8]) -> Result<Option<&'a [u8]>> {
    match parse(encoded) {
        Some((FORMAT, bytes)) => Ok(Some(bytes)),
        Some((found, _)) => Err(Error::UnknownFormat { path: path.into(), found, known: FORMAT }),
        None => Ok(None),
    }
}

fn parse(encoded: &[u8]) -> Option<(u32, &[u8])> {
    let mut rest = encoded.strip_prefix(MAGIC)?;
    let (format, len) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?);
    let bytes = rest.split_off(..len as usize)?;
    let checksum = xxh3_64(&encoded[..encoded.len() - rest.len()]);
    (rest.try_get_u64_le().ok()? == checksum).then_some((format, bytes))
}
