//! Wraps a small value, such as a file header, with a format version and a checksum.
//!
//! The layout is `KORE`, the version, the length, the bytes and the checksum, in every version. The
//! checksum is tested first, so a flipped bit in the version counts as damage and is not mistaken
//! for a file from a newer Kore.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

const MAGIC: &[u8] = b"KORE";
/// The version of everything in a data directory. Raise it whenever existing bytes of any file change
/// their layout, and that includes the records in the log. Stored data must open in every later
/// release, so prefer a new variant: see `CONTRIBUTING.md`.
pub const FORMAT: u32 = 4;

/// Returns `bytes` with the format version before them and a checksum after them.
pub fn encode(bytes: &[u8]) -> Vec<u8> {
    let mut encoded = MAGIC.to_vec();
    encoded.put_u32_le(FORMAT);
    encoded.put_u32_le(bytes.len().try_into().expect("a small file is under 4 GiB"));
    encoded.put_slice(bytes);
    encoded.put_u64_le(xxh3_64(&encoded));
    encoded
}

/// Returns the bytes that were encoded, or `None` if they are damaged. Any padding after the
/// checksum is ignored. `path` is used only in the error for an unknown version.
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
