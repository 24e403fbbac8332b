//! The encoding of a row in memory, which checkpoints also had up to cluster version 7.
//!
//! Numbers are varints, so the overhead is about 7 bytes a row, or 13 with an expiry.

use kore_model::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use super::expiries::Expiry;
use crate::codec::varint;

/// A borrowed row. The value is encoded last, so that finding a row and checking its version touch
/// only its first bytes.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct RowRef<'a> {
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    pub version: Version,
    pub expires: Option<Timestamp>,
    #[serde(with = "serde_bytes")]
    pub value: &'a [u8],
}

impl<'a> RowRef<'a> {
    /// Decodes the row at the start of `bytes`, and ignores any padding.
    #[inline(always)]
    pub(super) fn unpack(bytes: &'a [u8]) -> Self {
        let (key, rest) = split_field(bytes);
        Self::unpack_after(key, rest)
    }

    /// The same, if the row has this key.
    #[inline(always)]
    pub(super) fn unpack_if(bytes: &'a [u8], wanted: &[u8]) -> Option<Self> {
        let (key, rest) = split_field(bytes);
        if key == wanted { Some(Self::unpack_after(key, rest)) } else { None }
    }

    #[inline(always)]
    pub(super) fn unpack_key(bytes: &'a [u8]) -> &'a [u8] {
        split_field(bytes).0
    }

    #[inline(always)]
    fn unpack_after(key: &'a [u8], mut rest: &'a [u8]) -> Self {
        let (version, mut expires) = (Version(varint::take_own(&mut rest)), None);
        if rest.split_off_first() == Some(&1) {
            expires = Some(Timestamp(varint::take_own(&mut rest)));
        }
        Self { key, version, expires, value: split_field(rest).0 }
    }

    #[inline(always)]
    pub fn packed_len(&self) -> usize {
        let with_len = |bytes: &[u8]| varint::len(bytes.len() as u64) + bytes.len();
        let expires = 1 + self.expires.map_or(0, |it| varint::len(it.0));
        with_len(self.key) + varint::len(self.version.0) + expires + with_len(self.value)
    }

    #[inline(always)]
    pub(super) fn pack(&self, into: &mut [u8]) {
        let out = &mut varint::Writer(into);
        out.bytes(self.key);
        out.number(self.version.0);
        out.number(self.expires.is_some().into());
        if let Some(expires) = self.expires {
            out.number(expires.0);
        }
        out.bytes(self.value);
    }

    #[inline(always)]
    pub fn expiry(&self) -> Option<Expiry> {
        Some((self.expires?, self.version))
    }
}

/// The bytes that follow their length, and what follows those.
#[inline(always)]
fn split_field(mut bytes: &[u8]) -> (&[u8], &[u8]) {
    let len = varint::take_own(&mut bytes);
    bytes.split_at(len as usize)
}
