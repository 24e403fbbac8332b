//! A replica's copy of the list of one stream partition's objects in the tier, and what its node has
//! found out about them. The logged start offset and sizes come with it.
//!
//! The copy follows the replica's state, so it may be old. Every answer here is safe with an old one.
//! None of it is durable: a restart says the list again, and the node looks in the store again.

use std::collections::VecDeque;
use std::ops::Range;

use kore_model::{EventSizes, Offset, TierObject, Timestamp};
use rangemap::RangeSet;

use super::hold::overlaps_any;
use super::segment_list::subtract;

/// The objects of one stream partition. They never overlap, but there may be offsets between them.
#[derive(Debug, Default)]
pub struct ObjectList {
    /// The start offset, as far as the partition's log has set it.
    start: Offset,
    /// In order. Those that end by `start` are no longer listed, and stay only for a backup.
    objects: VecDeque<TierObject>,
    bytes: u64,
    /// The offsets of all of `objects`.
    covered: RangeSet<Offset>,
    /// The offsets for which this node's checkpoint lists objects.
    saved: RangeSet<Offset>,
    /// The objects for which this process has yet to look in the store.
    unseen: RangeSet<Offset>,
    /// Those that it has looked for, and not found.
    absent: RangeSet<Offset>,
    /// Those that it must read back before it relies on them.
    unread: RangeSet<Offset>,
    /// Those whose last read-back failed. Only a read-back or an upload clears that.
    damaged: RangeSet<Offset>,
    /// See [`kore_model::TierChange::Evict`].
    pub(super) evicted_to: Option<Offset>,
    /// See [`super::accepted_gaps`].
    pub(super) accepted_gaps: Vec<Range<Offset>>,
    /// The end of the last segment that this process has evicted.
    pub(super) evicted_here_to: Offset,
    pub(super) sizes: EventSizes,
}

impl ObjectList {
    pub fn start(&self) -> Offset {
        self.start
    }

    /// No object that ends by this offset is listed, or kept for a backup.
    pub fn kept_from(&self) -> Offset {
        self.objects.front().map_or(self.start, |it| it.first.min(self.start))
    }

    pub fn sizes(&self) -> &EventSizes {
        &self.sizes
    }

    pub fn count(&self) -> usize {
        self.objects.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The objects that end after `offset`.
    pub fn from(&self, offset: Offset) -> impl DoubleEndedIterator<Item = &TierObject> {
        self.objects.range(self.index_of(offset)..)
    }

    pub fn overlapping(&self, offsets: Range<Offset>) -> impl Iterator<Item = &TierObject> {
        self.from(offsets.start).take_while(move |it| it.first < offsets.end)
    }

    /// The consecutive objects from the one that holds `offset`, up to any that is known to be absent.
    pub fn readable_from(&self, mut offset: Offset) -> impl Iterator<Item = &TierObject> {
        self.from(offset).take_while(move |it| {
            it.first <= std::mem::replace(&mut offset, it.end) && !self.absent.contains(&it.first)
        })
    }

    pub fn unseen(&self) -> impl Iterator<Item = &TierObject> {
        self.unseen.iter().flat_map(|offsets| self.overlapping(offsets.clone()))
    }

    pub fn unread(&self) -> impl Iterator<Item = &TierObject> {
        self.unread.iter().flat_map(|offsets| self.overlapping(offsets.clone()))
    }

    /// Whether the object with this offset failed its read-back. Some of its chunks may still be read.
    pub fn is_damaged(&self, offset: Offset) -> bool {
        self.damaged.contains(&offset) && !self.absent.contains(&offset)
    }

    /// The listed objects that the store was found to lack, or to have damaged.
    pub fn absent(&self) -> impl Iterator<Item = &TierObject> {
        let all = self.absent.union(&self.damaged).flat_map(|offsets| self.overlapping(offsets));
        all.filter(|it| it.end > self.start)
    }

    /// The parts of `offsets` for which no object is listed.
    pub fn unlisted(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        if offsets.is_empty() { Vec::new() } else { self.covered.gaps(&offsets).collect() }
    }

    /// The same, and those whose objects are absent or damaged.
    pub(super) fn unreadable(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        let absent =
            self.absent.overlapping(&offsets).chain(self.damaged.overlapping(&offsets)).cloned();
        union_within(&offsets, absent.chain(self.unlisted(offsets.clone())))
    }

    /// The same, and those for which this node's checkpoint lists no object.
    pub(super) fn unsaved(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        union_within(&offsets, self.saved.gaps(&offsets).chain(self.unreadable(offsets.clone())))
    }

    /// The same, and those whose objects are unseen or unread. The replica can rely on the tier for the rest.
    pub(super) fn unverified(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        let unseen =
            self.unseen.overlapping(&offsets).chain(self.unread.overlapping(&offsets)).cloned();
        union_within(&offsets, unseen.chain(self.unsaved(offsets.clone())))
    }

    /// The parts of `offsets` that the list does not show to have committed before `time`.
    pub(super) fn not_older(&self, offsets: Range<Offset>, time: Timestamp) -> Range<Offset> {
        let older = self.objects.range(..self.index_at(time)).next_back();
        older.map_or(offsets.start, |it| it.end.max(offsets.start))..offsets.end
    }

    /// The first object that reaches past `from`, and has an event that committed at or after `time`.
    pub(super) fn first_at_time(&self, time: Timestamp, from: Offset) -> Option<&TierObject> {
        self.objects.get(self.index_at(time).max(self.index_of(from)))
    }

    /// The end of the objects whose events all have dates before `cutoff`.
    pub(super) fn end_before(&self, cutoff: Timestamp) -> Offset {
        let old = self.objects.iter().take_while(|it| it.last_commit_time < cutoff);
        old.last().map_or(Offset(0), |it| it.end)
    }

    pub(super) fn add(&mut self, object: TierObject) {
        // A replay lists again what a backup's hold has kept through a restart.
        while let Some(old) = self.objects.get(self.index_of(object.first)).copied()
            && old.first < object.end
            && old.end <= self.start
        {
            self.objects.remove(self.index_of(old.first));
            self.forget(&old);
        }
        assert!(!self.covered.overlaps(&object.offsets()), "a stream's objects never overlap");
        self.bytes += object.bytes;
        self.covered.insert(object.offsets());
        self.unseen.insert(object.offsets());
        self.objects.insert(self.index_of(object.first), object);
    }

    /// Takes the list of a later state of the same history.
    pub(super) fn replace(&mut self, objects: &[TierObject]) {
        let Self { start, objects: old, saved, damaged, .. } = std::mem::take(self);
        (self.start, self.saved) = (start, saved);
        let still_damaged = objects.iter().filter(|it| damaged.contains(&it.first));
        self.damaged = still_damaged.map(TierObject::offsets).collect();
        old.iter().filter(|it| it.end <= start).chain(objects).for_each(|object| self.add(*object));
    }

    /// The objects of a new gap are read back, if the node has found them.
    pub(super) fn set_accepted(&mut self, gaps: &[Range<Offset>]) {
        let old = std::mem::replace(&mut self.accepted_gaps, gaps.into());
        let new = gaps.iter().flat_map(|it| subtract(it.clone(), old.iter().cloned()));
        let is_found = |it: &Range<Offset>| !self.absent.overlaps(it) && !self.unseen.overlaps(it);
        let objects = new.flat_map(|it| self.overlapping(it)).map(TierObject::offsets);
        let found = Vec::from_iter(objects.filter(is_found));
        self.unread.extend(found);
    }

    pub(super) fn set_saved(&mut self, offsets: &[Range<Offset>]) {
        self.saved = offsets.iter().cloned().collect();
    }

    /// Notes whether the store has an object of the right size, if that is still listed. `is_lacking`
    /// says that this replica does not have all its events.
    pub(super) fn set_found(&mut self, object: &TierObject, is_found: bool, is_lacking: bool) {
        if self.from(object.first).next() != Some(object) {
            return;
        }
        let is_new = self.unseen.contains(&object.first) || self.absent.contains(&object.first);
        self.unseen.remove(object.offsets());
        if !is_found {
            self.unread.remove(object.offsets());
            return self.absent.insert(object.offsets());
        }
        self.absent.remove(object.offsets());
        // A peer's disk may still have the events, and may give them up once this replica is whole.
        let replaces_a_copy = is_lacking && self.evicted_to.is_some_and(|to| to < object.end);
        // An accepted gap ends once its object is relied on.
        let is_accepted = overlaps_any(&self.accepted_gaps, object.offsets());
        if (is_new && (replaces_a_copy || is_accepted)) || self.damaged.contains(&object.first) {
            self.unread.insert(object.offsets());
        }
    }

    /// Notes whether the store has all the object's bytes, if that is still listed.
    pub(super) fn set_intact(&mut self, object: &TierObject, is_intact: bool) {
        if self.from(object.first).next() == Some(object) {
            self.unseen.remove(object.offsets());
            self.unread.remove(object.offsets());
            if is_intact {
                self.absent.remove(object.offsets());
                self.damaged.remove(object.offsets());
            } else {
                self.damaged.insert(object.offsets());
            }
        }
    }

    /// Has the node look again for the object that holds `offset`, or read it back if it `is_there`.
    pub(super) fn doubt(&mut self, offset: Offset, is_there: bool) {
        let object = self.readable_from(offset).next().filter(|_| !self.is_damaged(offset));
        let offsets = object.map(TierObject::offsets);
        if is_there { self.unread.extend(offsets) } else { self.unseen.extend(offsets) }
    }

    /// Raises the start offset, and forgets the objects that end by both it and `held_from`.
    pub(super) fn trim(&mut self, start: Offset, held_from: Offset) {
        self.start = self.start.max(start);
        let passed = Vec::from_iter(self.objects.drain(..self.index_of(self.start.min(held_from))));
        passed.iter().for_each(|object| self.forget(object));
    }

    fn forget(&mut self, object: &TierObject) {
        let Self { bytes, covered, unseen, absent, unread, damaged, .. } = self;
        *bytes -= object.bytes;
        for set in [covered, unseen, absent, unread, damaged] {
            set.remove(object.offsets());
        }
    }

    /// The index of the first object that ends after `offset`.
    fn index_of(&self, offset: Offset) -> usize {
        self.objects.partition_point(|it| it.end <= offset)
    }

    fn index_at(&self, time: Timestamp) -> usize {
        self.objects.partition_point(|it| it.last_commit_time < time)
    }
}

fn union_within(
    bounds: &Range<Offset>,
    ranges: impl Iterator<Item = Range<Offset>>,
) -> Vec<Range<Offset>> {
    let clipped = ranges.map(|it| it.start.max(bounds.start)..it.end.min(bounds.end));
    clipped.filter(|it| !it.is_empty()).collect::<RangeSet<_>>().into_iter().collect()
}
