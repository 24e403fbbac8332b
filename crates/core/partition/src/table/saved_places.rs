//! Where a table's checkpoints have each saved row: one byte for each slot. A table whose rows
//! are all in the base needs none.

use super::page::SLOTS_MAX;
use crate::checkpoint_segments::{CHECKPOINT_SEGMENTS_MAX, SegmentId};

const PAGE: usize = SLOTS_MAX as usize;
/// This bit is set if the base lacks the key. The others are the [`tag`] of the segment with the
/// row's last copy, or zero for the base.
const NOT_IN_BASE: u8 = 0x80;
const _: () = assert!(CHECKPOINT_SEGMENTS_MAX < NOT_IN_BASE as usize);

/// Where one row is saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SavedPlace(u8);

/// A place means nothing unless its slot has a saved row.
#[derive(Clone, Debug, Default)]
pub(super) struct SavedPlaces(Vec<SavedPlace>);

impl SavedPlace {
    pub const BASE: Self = Self(0);

    pub fn in_segment(id: SegmentId, is_key_in_base: bool) -> Self {
        Self(tag(id) | if is_key_in_base { 0 } else { NOT_IN_BASE })
    }

    /// Whether the base may have the key, with this value or an older one.
    pub fn is_key_in_base(self) -> bool {
        self.0 & NOT_IN_BASE == 0
    }

    pub fn is_in(self, id: SegmentId) -> bool {
        self.0 & !NOT_IN_BASE == tag(id)
    }
}

impl SavedPlaces {
    #[inline]
    pub fn get(&self, page: usize, slot: usize) -> SavedPlace {
        self.0.get(page * PAGE + slot).copied().unwrap_or(SavedPlace::BASE)
    }

    #[inline]
    pub fn set(&mut self, page: usize, slot: usize, place: SavedPlace) {
        if page * PAGE >= self.0.len() {
            if place == SavedPlace::BASE {
                return;
            }
            self.grow(page + 1);
        }
        self.0[page * PAGE + slot] = place;
    }

    /// A number above that of every page with a row in a segment.
    pub fn page_bound(&self) -> usize {
        self.0.len() / PAGE
    }

    /// False if no slot of the page is in the segment.
    #[inline]
    pub fn may_have(&self, page: usize, id: SegmentId) -> bool {
        self.0[page * PAGE..][..PAGE].iter().fold(false, |any, place| any | place.is_in(id))
    }

    #[cold]
    fn grow(&mut self, pages: usize) {
        let len = (pages + pages / 8) * PAGE;
        self.0.reserve_exact(len - self.0.len());
        self.0.resize(len, SavedPlace::BASE);
    }
}

#[inline]
fn tag(id: SegmentId) -> u8 {
    (id.0 % u64::from(NOT_IN_BASE - 1)) as u8 + 1
}
