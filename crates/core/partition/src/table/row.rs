//! The encoding of a row in memory.
//!
//! ```text
//! head | version | [expiry] | key | value | padding
//! ```
//!
//! The head has the size of each field but the value. A number leaves out its high bytes that are zero, so the
//! overhead is about 8 bytes a row, or 14 with an expiry. No field needs a loop, or the one before it, to be read.

use kore_model::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use super::expiries::Expiry;

/// From its lowest bit, the head has 4 bits each for the sizes of the version, the expiry and the padding. The rest
/// is the key's size.
const HEAD_BYTES: usize = 4;
const KEY_SHIFT: u32 = 12;
/// A number is read and written as a whole word, which must lie within the row.
const WORD_BYTES: usize = 8;

/// A borrowed row. The value is stored last, so that finding a row and checking its version touch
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

/// A row that is about to be written, with the sizes of its numbers.
#[derive(Clone, Copy)]
pub(crate) struct SizedRow<'a> {
    row: RowRef<'a>,
    version_bytes: usize,
    expiry_bytes: usize,
}

impl<'a> RowRef<'a> {
    /// Decodes the row that fills this slot.
    #[inline(always)]
    pub(super) fn unpack(slot: &'a [u8]) -> Self {
        let (version_bytes, expiry_bytes) = (size_at(slot, 0), size_at(slot, 4));
        let key = Self::unpack_key(slot);
        let value = HEAD_BYTES + version_bytes + expiry_bytes + key.len();
        // This cannot panic, so a caller that has no use for the value does not pay for it.
        let value = slot.get(value..slot.len().wrapping_sub(size_at(slot, 8))).unwrap_or_default();
        let expires = (expiry_bytes > 0)
            .then(|| Timestamp(read_number(slot, HEAD_BYTES + version_bytes, expiry_bytes)));
        Self { key, version: Version(read_number(slot, HEAD_BYTES, version_bytes)), expires, value }
    }

    #[inline(always)]
    pub(super) fn unpack_key(slot: &'a [u8]) -> &'a [u8] {
        let start = HEAD_BYTES + size_at(slot, 0) + size_at(slot, 4);
        &slot[start..start + (head(slot) >> KEY_SHIFT) as usize]
    }

    #[inline(always)]
    pub fn sized(self) -> SizedRow<'a> {
        let size = |number: u64| (number | 1).ilog2() as usize / 8 + 1;
        let expiry_bytes = self.expires.map_or(0, |it| size(it.0));
        SizedRow { row: self, version_bytes: size(self.version.0), expiry_bytes }
    }

    #[inline(always)]
    pub fn expiry(&self) -> Option<Expiry> {
        Some((self.expires?, self.version))
    }
}

impl SizedRow<'_> {
    /// The least size of its slot. A slot may be larger by up to 7 bytes, or by 15 if the row is over 32.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.end().max(HEAD_BYTES.wrapping_add(self.version_bytes).wrapping_add(WORD_BYTES))
    }

    #[inline(always)]
    pub fn pack(&self, slot: &mut [u8]) {
        let &Self { row: RowRef { key, version, expires, value }, version_bytes, expiry_bytes } =
            self;
        let padding = slot.len() - self.end();
        assert!(
            padding < 16 && key.len() >> (u32::BITS - KEY_SHIFT) == 0,
            "its sizes fit its head"
        );
        let head = key.len() << KEY_SHIFT | padding << 8 | expiry_bytes << 4 | version_bytes;
        let (start, rest) = slot.split_first_chunk_mut().expect(HAS_ROOM);
        *start = (head as u32).to_le_bytes();
        *rest.first_chunk_mut().expect(HAS_ROOM) = version.0.to_le_bytes();
        let rest = &mut rest[version_bytes..];
        *rest.first_chunk_mut().expect(HAS_ROOM) = expires.unwrap_or_default().0.to_le_bytes();
        let (into, rest) = rest[expiry_bytes..].split_at_mut(key.len());
        into.copy_from_slice(key);
        rest[..value.len()].copy_from_slice(value);
    }

    /// Where its value ends. Every term is the size of something in memory.
    #[inline(always)]
    fn end(&self) -> usize {
        let sizes =
            [self.version_bytes, self.expiry_bytes, self.row.key.len(), self.row.value.len()];
        sizes.into_iter().fold(HEAD_BYTES, usize::wrapping_add)
    }
}

const HAS_ROOM: &str = "a slot has room for its row";

#[inline(always)]
fn head(slot: &[u8]) -> u32 {
    u32::from_le_bytes(*slot.first_chunk().expect(HAS_ROOM))
}

/// The size at this bit of the head.
#[inline(always)]
fn size_at(slot: &[u8], bit: u32) -> usize {
    (head(slot) >> bit & 0xf) as usize
}

#[inline(always)]
fn read_number(slot: &[u8], at: usize, bytes: usize) -> u64 {
    let word = u64::from_le_bytes(*slot[at..].first_chunk().expect(HAS_ROOM));
    word & u64::MAX.wrapping_shr((bytes as u32 * 8).wrapping_neg())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::page::{Page, SlotSize};
    use super::*;

    proptest! {
        #[test]
        fn a_row_of_any_sizes_is_read_as_it_was_written(
            [version, expires] in any::<[(u64, u8); 2]>().prop_map(|it| it.map(|(bits, by)| bits.unbounded_shr(u32::from(by) % 70))),
            does_expire: bool,
            key_len in prop_oneof![0..12usize, 0..5000usize],
            value_len in prop_oneof![0..12usize, 0..5000usize],
        ) {
            let (key, value) = (&vec![0xfe; key_len], &vec![0xfd; value_len]);
            let expires = does_expire.then_some(Timestamp(expires));
            let row = RowRef { key, version: Version(version), expires, value }.sized();
            let mut page = Page::new(SlotSize::of(row.len()), true);
            // A row must not spill into the next.
            [0, 1, 0].into_iter().for_each(|slot| page.write(slot, &row));
            for read in [0, 1].map(|slot| RowRef::unpack(page.slot(slot))) {
                prop_assert_eq!((read.key, read.value), (&key[..], &value[..]));
                prop_assert_eq!((read.version.0, read.expires), (version, expires));
            }
        }
    }
}
