//! The segments of one series: which offsets they hold, which they lack, and which may go.
//!
//! It touches no disk, and costs about a hundred bytes for each closed segment.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use kore_model::{Offset, Retention, Timestamp};

use super::segment::Segment;

#[derive(Debug, Default)]
pub struct Inventory {
    /// In order, and with no overlap.
    sound: VecDeque<Arc<Segment>>,
    /// Damaged, or overlapped by a later file. Their offsets count as a hole, but what can still
    /// be read of them is used, as it may be the last copy.
    remnants: Vec<Arc<Segment>>,
}

impl Inventory {
    /// Of two that overlap, the later file is sound: it was written to replace the other.
    pub fn new(mut segments: Vec<Segment>) -> Self {
        segments.sort_unstable_by_key(|segment| std::cmp::Reverse(segment.label.serial));
        let mut inventory = Self::default();
        for segment in segments {
            let Range { start, end } = segment.offsets();
            if inventory.from(start).is_some_and(|next| next.label.first < end) {
                inventory.remnants.push(segment.into());
            } else {
                inventory.put(segment);
            }
        }
        inventory
    }

    pub fn end(&self) -> Offset {
        let last = self.sound.back().into_iter().chain(&self.remnants);
        last.map(|segment| segment.summary.end).max().unwrap_or_default()
    }

    /// The sound segment that holds `offset`, or else the next.
    pub fn from(&self, offset: Offset) -> Option<&Arc<Segment>> {
        self.sound.get(self.place(offset))
    }

    pub fn holding(&self, offset: Offset) -> Option<&Arc<Segment>> {
        self.from(offset).filter(|segment| segment.label.first <= offset)
    }

    pub fn before(&self, offset: Offset) -> Option<&Arc<Segment>> {
        self.sound.get(self.place(offset).checked_sub(1)?)
    }

    /// The first sound segment with an event at or after `time`.
    pub fn reaching(&self, time: Timestamp) -> Option<&Arc<Segment>> {
        self.sound.get(self.sound.partition_point(|segment| segment.summary.latest < time))
    }

    pub fn remnants_holding(&self, offset: Offset) -> Vec<Arc<Segment>> {
        self.remnants.iter().filter(|it| it.offsets().contains(&offset)).cloned().collect()
    }

    /// Those that are open, and will take no more.
    pub fn finished(&self) -> Vec<Arc<Segment>> {
        let starts = self.sound.iter().skip(1).map(|next| Some(next.label.first)).chain([None]);
        let pairs = self.sound.iter().zip(starts);
        let finished = pairs.filter(|(it, next)| it.is_finished(*next == Some(it.summary.end)));
        finished.map(|(segment, _)| segment.clone()).collect()
    }

    /// The parts of `range` that no sound segment holds.
    pub fn gaps(&self, range: Range<Offset>) -> Vec<Range<Offset>> {
        let held = self.sound.range(self.place(range.start)..).map(|segment| segment.offsets());
        subtract(range, held)
    }

    /// Adds a segment, or a newer state of one.
    pub fn put(&mut self, segment: Segment) {
        let place = self.place(segment.label.first);
        match self.sound.get_mut(place) {
            Some(old) if old.label == segment.label => *old = segment.into(),
            _ => self.sound.insert(place, segment.into()),
        }
    }

    pub fn put_remnant(&mut self, segment: Segment) {
        self.remnants.push(segment.into());
    }

    /// Returns, as they were, the segments that must now be synced to make that true.
    pub fn mark_synced(&mut self) -> Vec<Arc<Segment>> {
        let mark = |segment: &mut Arc<Segment>| {
            segment.as_synced().map(|synced| std::mem::replace(segment, synced.into()))
        };
        self.sound.iter_mut().filter_map(mark).collect()
    }

    /// Makes a remnant of it, unless it has been renamed or dropped since it was looked up.
    pub fn condemn(&mut self, segment: &Segment) -> bool {
        let place = self.place(segment.label.first);
        let is_current = self.sound.get(place).is_some_and(|it| it.name() == segment.name());
        if is_current {
            self.remnants.extend(self.sound.remove(place));
        }
        is_current
    }

    /// The offset before which `retention` asks for nothing. A hole counts as no bytes, and as no
    /// older than the events after it, so it can only make us keep more.
    pub fn expiry(&self, retention: Retention, now: Timestamp) -> Offset {
        let is_old = |segment: &&Arc<Segment>| segment.summary.latest + retention.age < now;
        let old = self.sound.iter().take_while(is_old).chain(self.remnants.iter().filter(is_old));
        let by_age = old.map(|segment| segment.summary.end).max();
        let by_bytes = retention.bytes.and_then(|limit| {
            let mut bytes = 0;
            let oldest = self.sound.iter().rev().find(|segment| {
                bytes += segment.summary.bytes;
                bytes >= limit
            });
            oldest.map(|segment| segment.label.first)
        });
        by_age.max(by_bytes).unwrap_or_default()
    }

    /// Hands over the segments that lie wholly before `floor`.
    pub fn drop_before(&mut self, floor: Offset) -> Vec<Arc<Segment>> {
        let sound = self.sound.drain(..self.place(floor));
        sound.chain(self.remnants.extract_if(.., |it| it.summary.end <= floor)).collect()
    }

    /// Hands over the segments that reach past `end`, and says of each whether it was sound.
    pub fn drop_after(&mut self, end: Offset) -> Vec<(Arc<Segment>, bool)> {
        let sound = self.sound.drain(self.place(end)..).map(|it| (it, true));
        let remnants = self.remnants.extract_if(.., |it| it.summary.end > end);
        sound.chain(remnants.map(|it| (it, false))).collect()
    }

    /// Hands over the remnants that sound segments have made up for.
    pub fn drop_replaced(&mut self, floor: Offset) -> Vec<Arc<Segment>> {
        let is_replaced =
            |it: &Segment| self.gaps(it.label.first.max(floor)..it.summary.end).is_empty();
        let (replaced, kept) = self.remnants.iter().cloned().partition(|it| is_replaced(it));
        self.remnants = kept;
        replaced
    }

    fn place(&self, offset: Offset) -> usize {
        self.sound.partition_point(|segment| segment.summary.end <= offset)
    }
}

/// The parts of `range` outside all of `held`, which are in order.
pub fn subtract(
    Range { mut start, end }: Range<Offset>,
    held: impl Iterator<Item = Range<Offset>>,
) -> Vec<Range<Offset>> {
    let mut gaps = Vec::new();
    for held in held.take_while(|held| held.start < end).chain(std::iter::once(end..end)) {
        if start < held.start {
            gaps.push(start..held.start);
        }
        start = start.max(held.end);
    }
    gaps
}
