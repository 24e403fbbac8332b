//! Which key each slot held when each of a table's snapshots was taken, if it has since changed.
//!
//! So a snapshot can be read in the order of its slots, with no index, while rows move. Each of its
//! rows is met once, in the slot that it had at the mark. Marks work as for [old rows](super::old_rows).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::key_range::OrderedKey;
use super::old_rows::{History, Mark, held_at, retain_read};

/// About the memory that it takes to remember what a slot held, with a short key.
pub(super) const SLOT_BYTES: usize = 96;

#[derive(Clone, Debug, Default)]
pub(super) struct OldSlots {
    slots: BTreeMap<u32, History<OrderedKey>>,
    entries: usize,
    /// Where the pass of [`Self::collect`] that is under way goes on.
    pub collects_from: Option<u32>,
}

impl OldSlots {
    pub fn bytes(&self) -> usize {
        self.entries * SLOT_BYTES
    }

    /// Notes that the slot has changed. `held` gives the key that it had before, if any.
    pub fn save(&mut self, slot: u32, newest: Mark, held: impl FnOnce() -> Option<OrderedKey>) {
        let history = self.slots.entry(slot).or_default();
        if history.last().is_none_or(|(mark, _)| *mark < newest) {
            history.push((newest, held()));
            self.entries += 1;
        }
    }

    /// Those of these slots that have changed since the mark, in order, with what they then held.
    pub fn changed(
        &self,
        slots: Range<u32>,
        mark: Mark,
    ) -> impl Iterator<Item = (u32, Option<&OrderedKey>)> {
        self.slots.range(slots).filter_map(move |(&slot, it)| Some((slot, held_at(it, mark)?)))
    }

    /// Visits up to `steps_max` slots, and forgets what no snapshot can read. Returns how many it visited.
    pub fn collect(&mut self, marks: &BTreeSet<Mark>, steps_max: usize) -> usize {
        let Some(from) = self.collects_from.take() else { return 0 };
        let (mut steps, mut emptied) = (0, Vec::new());
        for (&slot, history) in self.slots.range_mut(from..) {
            if steps == steps_max {
                self.collects_from = Some(slot);
                break;
            }
            retain_read(history, marks, |_| self.entries -= 1);
            emptied.extend(history.is_empty().then_some(slot));
            steps += 1;
        }
        emptied.iter().for_each(|slot| _ = self.slots.remove(slot));
        steps
    }
}
