//! The numbers of checkpoint files and event files, which also say whose files they are.
//!
//! The high bits of a number are a tag of the cluster, and the low bits count. The checksums of a
//! file cover its number, so another cluster's file cannot pass for one of ours. Files from before
//! the tags have the tag 0, and are taken on trust.

use crate::{Error, Result};

const COUNT_BITS: u32 = 36;
const TAGS: u64 = (1 << (63 - COUNT_BITS)) - 1;

/// Returns the lowest number for this cluster's files. It fails if one of `files`, which are
/// numbers and paths, has another cluster's tag.
pub fn claim(cluster: u64, files: impl IntoIterator<Item = (u64, String)>) -> Result<u64> {
    let ours = 1 + cluster % TAGS;
    match files.into_iter().find(|&(number, _)| ![0, ours].contains(&tag(number))) {
        Some((_, path)) => Err(Error::Foreign { path }),
        None => Ok(ours << COUNT_BITS),
    }
}

pub fn tag(number: u64) -> u64 {
    number >> COUNT_BITS
}
