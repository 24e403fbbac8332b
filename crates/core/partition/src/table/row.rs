//! A row as bytes, the same in memory and in a checkpoint.
//!
//! Its numbers take only the bytes that they need: about 7 in all, or 13 with an expiry.

use kore_model::{Timestamp, Version};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use super::expiries::Expiry;

/// A row's parts, borrowed from wherever it is. The value is last, so that finding a row and
/// checking its version touch only its start.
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
    /// Ignores what follows the row.
    pub(super) fn unpack(bytes: &'a [u8]) -> Self {
        postcard::from_bytes(bytes).expect("a row was packed here")
    }

    pub(super) fn unpack_key(bytes: &'a [u8]) -> &'a [u8] {
        postcard::from_bytes(bytes).expect("a row was packed here")
    }

    pub(super) fn packed_len(&self) -> usize {
        postcard::serialize_with_flavor(self, Size::default()).expect("counting cannot fail")
    }

    pub(super) fn pack(&self, into: &mut [u8]) {
        postcard::to_slice(self, into).expect("there is room for the row");
    }

    pub(super) fn expiry(&self) -> Option<Expiry> {
        Some((self.expires?, self.version))
    }
}
