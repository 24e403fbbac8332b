//! Finding and deleting a table's expired rows.
//!
//! An entry in the index of expiries has its row's hash and partition. So a sweep hashes no key to find
//! or count a row, and decodes the row only if another has the same hash.

use arrayvec::ArrayVec;
use kore_model::Timestamp;
use kore_time::DeletionDelays;

use super::expiries::ExpiryEntry;
use super::store::SlotId;
use super::{Expiry, RowRef, Table};
use crate::prefetch::PREFETCH_MAX;

impl Table {
    /// Deletes all rows with this expiry or an earlier one, as a checkpoint says. It leaves no
    /// tombstones.
    pub(super) fn load_expired(&mut self, last: Expiry) {
        while let Some(entry) = self.expiries.oldest().filter(|it| it.expiry() <= last) {
            self.expiries.remove_first(1);
            let slot_id = self.slot_of(&entry);
            self.share_tombstone(slot_id);
            self.remove_row((entry.hash(), slot_id), entry.rank());
        }
    }

    /// Whether the key's row has expired. This needs no lookup unless some row has expired.
    pub fn is_expired(&self, key: &[u8], now: Timestamp) -> bool {
        self.expiries.oldest().is_some_and(|it| it.expiry().0 <= now)
            && self.get(key).and_then(|row| row.expires).is_some_and(|expires| expires <= now)
    }

    pub fn first_expiry(&self) -> Option<Timestamp> {
        self.expiries.oldest().map(|it| it.expiry().0)
    }

    /// The expiries up to `now`, oldest first. This reads no row.
    pub fn expiries_through(&self, now: Timestamp) -> impl Iterator<Item = Expiry> {
        self.expiries.due(now).map(ExpiryEntry::expiry)
    }

    /// Whether a wanted row is past its expiry, even if its deletion is delayed.
    pub fn has_expired(&self, now: Timestamp, is_wanted: impl Fn(RowRef) -> bool) -> bool {
        self.expiries.due(now).any(|it| is_wanted(self.store.get(self.slot_of(it))))
    }

    /// Whether [`Self::expire`] would delete anything.
    pub fn can_expire(
        &self,
        now: Timestamp,
        delays: &DeletionDelays,
        may_expire: impl Fn(&[u8], Timestamp) -> bool,
    ) -> bool {
        let mut due = self.expiries.due(now).filter(|it| has_ended(it, delays, now));
        due.any(|it| may_expire(self.store.key(self.slot_of(it)), it.expiry().0))
    }

    /// Deletes up to `limit` expired rows, oldest first, and returns how many. `may_expire` is asked about
    /// each row's key and expiry, and `observe` is shown each row that goes, and says whether more may.
    pub fn expire(
        &mut self,
        now: Timestamp,
        delays: &DeletionDelays,
        mut limit: usize,
        may_expire: impl Fn(&[u8], Timestamp) -> bool,
        mut observe: Option<impl FnMut(RowRef) -> bool>,
    ) -> usize {
        let mut expiries = std::mem::take(&mut self.expiries);
        // The rows that have gone before any was passed over, and those that have gone since.
        let (mut oldest, mut later, mut has_passed) = (0, Vec::new(), false);
        'all: for due in expiries.chunks_due(now, PREFETCH_MAX) {
            for (entry, slot_id) in due.iter().zip(self.prefetch_ended(due, delays, now)) {
                if oldest + later.len() == limit {
                    break 'all;
                }
                let expiry = entry.expiry();
                let Some(slot_id) = slot_id.filter(|&it| may_expire(self.store.key(it), expiry.0))
                else {
                    has_passed = true;
                    continue;
                };
                if observe.as_mut().is_some_and(|observe| !observe(self.store.get(slot_id))) {
                    limit = oldest + later.len() + 1;
                }
                // Usually the checkpoint has this version of the row, and no row with an earlier
                // expiry remains. The shared tombstone then covers it.
                if !self.store.is_dirty(slot_id) && !has_passed {
                    self.tombstones.expired = Some(expiry);
                    self.share_tombstone(slot_id);
                } else {
                    self.leave_tombstone(slot_id);
                }
                self.remove_row((entry.hash(), slot_id), entry.rank());
                if has_passed { later.push(expiry) } else { oldest += 1 }
            }
        }
        expiries.remove_first(oldest);
        later.iter().for_each(|&expiry| expiries.remove(expiry));
        self.expiries = expiries;
        self.compact();
        oldest + later.len()
    }

    /// Finds and prefetches the rows whose deletion is not delayed.
    #[inline]
    fn prefetch_ended(
        &self,
        due: &[ExpiryEntry],
        delays: &DeletionDelays,
        now: Timestamp,
    ) -> ArrayVec<Option<SlotId>, PREFETCH_MAX> {
        let mut probes = ArrayVec::<_, PREFETCH_MAX>::new();
        due.iter().for_each(|it| probes.push(self.index.prefetch(it.hash())));
        let mut slots = ArrayVec::new();
        for (entry, probe) in due.iter().zip(&probes) {
            let find = || probe.only().unwrap_or_else(|| self.slot_among_equal_hashes(entry));
            let slot_id = has_ended(entry, delays, now).then(find);
            slots.push(slot_id.inspect(|&it| self.store.prefetch_page(it)));
        }
        slots.iter().flatten().for_each(|&it| self.store.prefetch_key(it));
        slots
    }

    #[inline(always)]
    fn slot_of(&self, entry: &ExpiryEntry) -> SlotId {
        let only = self.index.prefetch(entry.hash()).only();
        only.unwrap_or_else(|| self.slot_among_equal_hashes(entry))
    }

    #[cold]
    fn slot_among_equal_hashes(&self, entry: &ExpiryEntry) -> SlotId {
        let is_match = |it| self.store.get(it).expiry() == Some(entry.expiry());
        self.index.find(entry.hash(), is_match).expect("an expiry has a row")
    }
}

#[inline]
fn has_ended(entry: &ExpiryEntry, delays: &DeletionDelays, now: Timestamp) -> bool {
    let (expires, version) = entry.expiry();
    delays.is_empty() || delays.end_of(expires, version) <= now
}
