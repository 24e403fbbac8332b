//! The encoding of a row, which is the same in memory and in a checkpoint.
//!
//! Numbers are varints, so the overhead is about 7 bytes a row, or 13 with an expiry.

use kore_model::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use super::expiries::Expiry;
use crate::codec::{Reader, varint};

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
        Reader(bytes).read().expect("a row was packed here")
    }

    #[inline]
    pub(super) fn unpack_key(bytes: &'a [u8]) -> &'a [u8] {
        Reader(bytes).read().expect("a row was packed here")
    }

    pub(super) fn packed_len(&self) -> usize {
        let with_len = |bytes: &[u8]| varint::len(bytes.len() as u64) + bytes.len();
        let expires = 1 + self.expires.map_or(0, |it| varint::len(it.0));
        with_len(self.key) + varint::len(self.version.0) + expires + with_len(self.value)
    }

    pub(super) fn pack(&self, into: &mut [u8]) {
        #[inline(always)]
        fn number(value: u64, into: &mut [u8]) -> &mut [u8] {
            into[0] = value as u8;
            let len = if value < 0x80 { 1 } else { varint::put(value, into) };
            &mut into[len..]
        }
        let (key, rest) = number(self.key.len() as u64, into).split_at_mut(self.key.len());
        key.copy_from_slice(self.key);
        let mut rest = number(self.expires.is_some().into(), number(self.version.0, rest));
        if let Some(expires) = self.expires {
            rest = number(expires.0, rest);
        }
        number(self.value.len() as u64, rest)[..self.value.len()].copy_from_slice(self.value);
    }

    pub fn expiry(&self) -> Option<Expiry> {
        Some((self.expires?, self.version))
    }
}
