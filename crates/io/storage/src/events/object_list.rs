//! A replica's copy of the list of one stream partition's objects in the tier, and what its node has
//! found out about them.
//!
//! The copy follows the replica's state, so it may be old. Every answer here is safe with an old one.
//! None of it is durable: a restart says the list again, and the node looks in the store again.

use std::collections::VecDeque;
use std::ops::Range;

use kore_model::{Offset, TierObject, Timestamp};
use rangemap::RangeSet;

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
}

impl ObjectList {
    pub fn start(&self) -> Offset {
        self.start
    }

    /// No object that ends by this offset is listed, or kept for a backup.
    pub fn kept_from(&self) -> Offset {
        self.objects.front().map_or(self.start, |it| it.first.min(self.start))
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

    /// The listed objects that the store was found to lack.
    pub fn absent(&self) -> impl Iterator<Item = &TierObject> {
        let all = self.absent.iter().flat_map(|offsets| self.overlapping(offsets.clone()));
        all.filter(|it| it.end > self.start)
    }

    /// The parts of `offsets` for which no object is listed.
    pub fn unlisted(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        if offsets.is_empty() { Vec::new() } else { self.covered.gaps(&offsets).collect() }
    }

    /// The same, and those whose objects are absent.
    pub(super) fn unreadable(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        let absent = self.absent.overlapping(&offsets).cloned();
        union_within(&offsets, absent.chain(self.unlisted(offsets.clone())))
    }

    /// The same, and those for which this node's checkpoint lists no object.
    pub(super) fn unsaved(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        union_within(&offsets, self.saved.gaps(&offsets).chain(self.unreadable(offsets.clone())))
    }

    /// The same, and those whose objects are unseen. The replica can rely on the tier for the rest.
    pub(super) fn unverified(&self, offsets: Range<Offset>) -> Vec<Range<Offset>> {
        let unseen = self.unseen.overlapping(&offsets).cloned();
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

    /// The end of the last listed object that retention allows to be deleted. The objects must keep
    /// `bytes` between them, and those with dates before `cutoff` are old enough.
    pub(super) fn expiry(&self, bytes: Option<u64>, cutoff: Timestamp) -> Option<Offset> {
        let mut later_bytes = self.bytes;
        let expired = self.objects.iter().take_while(|object| {
            later_bytes -= object.bytes;
            object.last_commit_time < cutoff || bytes.is_some_and(|limit| later_bytes >= limit)
        });
        expired.last().map(|object| object.end).filter(|&end| end > self.start)
    }

    pub(super) fn add(&mut self, object: TierObject) {
        assert!(!self.covered.overlaps(&object.offsets()), "a stream's objects never overlap");
        self.bytes += object.bytes;
        self.covered.insert(object.offsets());
        self.unseen.insert(object.offsets());
        self.objects.insert(self.index_of(object.first), object);
    }

    /// Takes the list of a later state of the same history.
    pub(super) fn replace(&mut self, objects: &[TierObject]) {
        let Self { start, objects: old, saved, .. } = std::mem::take(self);
        (self.start, self.saved) = (start, saved);
        old.iter().filter(|it| it.end <= start).chain(objects).for_each(|object| self.add(*object));
    }

    pub(super) fn set_saved(&mut self, offsets: &[Range<Offset>]) {
        self.saved = offsets.iter().cloned().collect();
    }

    /// Notes whether the store has the object, if that is still listed.
    pub(super) fn set_found(&mut self, object: &TierObject, is_found: bool) {
        if self.from(object.first).next() == Some(object) {
            self.unseen.remove(object.offsets());
            match is_found {
                true => self.absent.remove(object.offsets()),
                false => self.absent.insert(object.offsets()),
            }
        }
    }

    /// Has the node look again for the object that holds `offset`.
    pub(super) fn doubt(&mut self, offset: Offset) {
        let offsets = self.readable_from(offset).next().map(TierObject::offsets);
        self.unseen.extend(offsets);
    }

    /// Raises the start offset, and forgets the objects that end by both it and `held_from`.
    pub(super) fn trim(&mut self, start: Offset, held_from: Offset) {
        self.start = self.start.max(start);
        for object in self.objects.drain(..self.index_of(self.start.min(held_from))) {
            self.bytes -= object.bytes;
            for set in [&mut self.covered, &mut self.unseen, &mut self.absent] {
                set.remove(object.offsets());
            }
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
