//! A row as bytes, the same in memory and in a checkpoint.
//!
//! ```text
//! version 8 | expiry 6 | key length 2 | value length 3 | key | value
//! ```

use kore_model::{Timestamp, Version};

const HEADER_BYTES: usize = 8 + 6 + 2 + 3;
/// Nine thousand years after 1970.
const EXPIRY_MAX: u64 = (1 << 48) - 1;

/// A row's parts, borrowed from wherever it is.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct RowRef<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub version: Version,
    pub expires: Option<Timestamp>,
}

impl<'a> RowRef<'a> {
    /// Ignores what follows the row.
    pub fn unpack(bytes: &'a [u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let field = |at: usize, len: usize| {
            let mut word = [0; 8];
            word[..len].copy_from_slice(&header[at..at + len]);
            u64::from_le_bytes(word)
        };
        let (key, rest) = rest.split_at_checked(field(14, 2) as usize)?;
        let value = rest.get(..field(16, 3) as usize)?;
        let expires = Some(field(8, 6)).filter(|&time| time != 0).map(Timestamp);
        Some(Self { key, value, version: Version(field(0, 8)), expires })
    }

    pub fn packed_len(&self) -> usize {
        HEADER_BYTES + self.key.len() + self.value.len()
    }

    pub fn pack(&self, into: &mut [u8]) {
        let expires = self.expires.map_or(0, |time| time.0.min(EXPIRY_MAX));
        into[..8].copy_from_slice(&self.version.0.to_le_bytes());
        into[8..14].copy_from_slice(&expires.to_le_bytes()[..6]);
        into[14..16].copy_from_slice(&self.key.len().to_le_bytes()[..2]);
        into[16..19].copy_from_slice(&self.value.len().to_le_bytes()[..3]);
        let (key, value) = into[HEADER_BYTES..self.packed_len()].split_at_mut(self.key.len());
        key.copy_from_slice(self.key);
        value.copy_from_slice(self.value);
    }

    pub(super) fn expiry(&self) -> Option<(Timestamp, Version)> {
        Some((self.expires?, self.version))
    }
}
