//! A few bytes with a format version and a checksum: `KORE`, version, length, bytes, checksum.
//!
//! This layout is the same in every version. The checksum is tested first, so a flipped bit in
//! the version is damage, and is not mistaken for a file from a newer Kore.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

const MAGIC: &[u8] = b"KORE";
const FORMAT: u32 = 1;

pub fn seal(bytes: &[u8]) -> Vec<u8> {
    let mut sealed = MAGIC.to_vec();
    sealed.put_u32_le(FORMAT);
    sealed.put_u32_le(bytes.len().try_into().expect("a small file is under 4 GiB"));
    sealed.put_slice(bytes);
    sealed.put_u64_le(xxh3_64(&sealed));
    sealed
}

/// The bytes that were sealed, or `None` if they are damaged. Whatever follows is ignored.
pub fn unseal<'a>(path: &str, sealed: &'a [u8]) -> Result<Option<&'a [u8]>> {
    match parse(sealed) {
        Some((FORMAT, bytes)) => Ok(Some(bytes)),
        Some((found, _)) => Err(Error::UnknownFormat { path: path.into(), found, known: FORMAT }),
        None => Ok(None),
    }
}

fn parse(sealed: &[u8]) -> Option<(u32, &[u8])> {
    let mut rest = sealed.strip_prefix(MAGIC)?;
    let (format, len) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?);
    let bytes = rest.split_off(..len as usize)?;
    let checksum = xxh3_64(&sealed[..sealed.len() - rest.len()]);
    (rest.try_get_u64_le().ok()? == checksum).then_some((format, bytes))
}
