//! The encoding of a row, which is the same in memory and in a checkpoint.
//!
//! Numbers are varints, so the overhead is about 7 bytes a row, or 13 with an expiry.

use kore_model::{Timestamp, Version};
use postcard::ser_flavors::{Size, Slice};
use serde::{Deserialize, Serialize};

use super::expiries::Expiry;
use crate::codec::{Bytewise, Reader};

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
    #[inline]
    pub(super) fn unpack(bytes: &'a [u8]) -> Self {
        let read = |mut from: Reader<'a>| {
            let (key, version) = (from.bytes()?, Version(from.varint()?));
            let expires = from.option(|from| from.varint().map(Timestamp))?;
            Some(Self { key, version, expires, value: from.bytes()? })
        };
        read(Reader(bytes)).expect("a row was packed here")
    }

    #[inline]
    pub(super) fn unpack_key(bytes: &'a [u8]) -> &'a [u8] {
        Reader(bytes).bytes().expect("a row was packed here")
    }

    pub(super) fn packed_len(&self) -> usize {
        postcard::serialize_with_flavor(self, Size::default()).expect("counting cannot fail")
    }

    pub(super) fn pack(&self, into: &mut [u8]) {
        postcard::serialize_with_flavor(self, Bytewise(Slice::new(into)))
            .expect("there is room for the row");
    }

    pub fn expiry(&self) -> Option<Expiry> {
        Some((self.expires?, self.version))
    }
}
