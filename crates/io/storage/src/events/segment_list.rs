//! The segments of one partition log: which offsets they hold, which they lack, and which of them
//! retention may delete.
//!
//! The list does no IO, and takes about a hundred bytes for each closed segment.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use kore_model::{Offset, Timestamp};

use super::hold::overlaps_any;
use super::logs::ChangeFlag;
use super::segment::EventSegment;
use super::streams::CountedBytes;

/// A partition log's segments, each of them either intact or quarantined.
#[derive(Debug)]
pub struct SegmentList {
    /// Raised whenever a segment is added, changed or lost.
    flag: ChangeFlag,
    /// The segments with no known damage, in offset order. They never overlap.
    intact: VecDeque<Arc<EventSegment>>,
    /// The size of the intact segments.
    bytes: CountedBytes,
    /// The segments that are damaged, stale, or overlapped by a later file. Their offsets count as a
    /// hole. What can still be read from them is served unless it is stale, because it may be the
    /// last copy.
    quarantined: Vec<Arc<EventSegment>>,
    /// No segment, of either kind, has purged a tombstone from here on.
    purged_to: Offset,
}

impl SegmentList {
    /// If two segments overlap, the earlier file is quarantined: the later one was written to
    /// replace it.
    pub fn new(mut segments: Vec<EventSegment>, flag: ChangeFlag, bytes: CountedBytes) -> Self {
        segments.sort_unstable_by_key(|segment| std::cmp::Reverse(segment.file_id.serial));
        let mut segment_list = Self {
            flag,
            intact: VecDeque::new(),
            bytes,
            quarantined: Vec::new(),
            purged_to: Offset(0),
        };
        for segment in segments {
            let Range { start, end } = segment.offsets();
            if segment_list.at_or_after(start).is_some_and(|next| next.file_id.first < end) {
                segment_list.put_quarantined(segment);
            } else {
                segment_list.put(segment);
            }
        }
        segment_list
    }

    pub fn intact(&self) -> impl DoubleEndedIterator<Item = &Arc<EventSegment>> {
        self.intact.iter()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.get()
    }

    /// See [`super::consistency`].
    pub fn purged_to(&self) -> Offset {
        self.purged_to
    }

    /// How far the log is durably compacted, with no hole from `start` on.
    pub fn clean_to(&self, start: Offset) -> Offset {
        let (mut next, mut clean_to) = (start, Offset(u64::MAX));
        for segment in self.intact.range(self.index_of(start)..) {
            if segment.file_id.first > next || !segment.is_closed() {
                break;
            }
            (next, clean_to) = (segment.summary.end, clean_to.min(segment.clean_to()));
        }
        clean_to.clamp(start, next)
    }

    /// Whether an event from `end` on may have replaced an earlier one.
    pub fn is_compacted_past(&self, end: Offset) -> bool {
        let mut segments = self.intact.iter().chain(&self.quarantined);
        segments.any(|it| it.is_compacted_past(end))
    }

    /// The offset after the last event of any segment.
    pub fn end(&self) -> Offset {
        let last = self.intact.back().into_iter().chain(&self.quarantined);
        last.map(|segment| segment.summary.end).max().unwrap_or_default()
    }

    /// The intact segment that holds `offset`, or else the next.
    pub fn at_or_after(&self, offset: Offset) -> Option<&Arc<EventSegment>> {
        self.intact.get(self.index_of(offset))
    }

    /// The intact segment that holds `offset`.
    pub fn containing(&self, offset: Offset) -> Option<&Arc<EventSegment>> {
        self.at_or_after(offset).filter(|segment| segment.file_id.first <= offset)
    }

    /// The last intact segment that ends at or before `offset`.
    pub fn before(&self, offset: Offset) -> Option<&Arc<EventSegment>> {
        self.intact.get(self.index_of(offset).checked_sub(1)?)
    }

    /// The first intact segment that reaches past `from`, and ends with a commit at or after `time`.
    pub fn first_at_time(&self, time: Timestamp, from: Offset) -> Option<&Arc<EventSegment>> {
        self.intact.range(self.index_of(from)..).find(|it| time <= it.summary.last_commit_time)
    }

    pub fn quarantined(&self) -> &[Arc<EventSegment>] {
        &self.quarantined
    }

    pub fn quarantined_containing(&self, offset: Offset) -> Vec<Arc<EventSegment>> {
        self.quarantined.iter().filter(|it| it.offsets().contains(&offset)).cloned().collect()
    }

    /// The open segments that will get no more record batches, and so can be closed.
    pub fn finished(&self) -> Vec<Arc<EventSegment>> {
        let starts = self.intact.iter().skip(1).map(|next| Some(next.file_id.first)).chain([None]);
        let pairs = self.intact.iter().zip(starts);
        let finished = pairs.filter(|(it, next)| it.is_finished(*next == Some(it.summary.end)));
        finished.map(|(segment, _)| segment.clone()).collect()
    }

    /// Whether no segment is to be closed, replaced or deleted, if the log starts at `start`.
    pub fn is_settled(&self, start: Offset) -> bool {
        self.quarantined.is_empty()
            && self.intact.front().is_none_or(|it| it.summary.end > start)
            && self.finished().is_empty()
    }

    /// The parts of `range` that no intact segment holds.
    pub fn gaps(&self, range: Range<Offset>) -> Vec<Range<Offset>> {
        let present =
            self.intact.range(self.index_of(range.start)..).map(|segment| segment.offsets());
        subtract(range, present)
    }

    /// Adds a segment, or a newer state of one. Any segment that is then stale is quarantined.
    pub fn put(&mut self, segment: EventSegment) {
        self.flag.raise();
        let (purged_to, is_stale) = (segment.purged_to(), segment.clean_to() < self.purged_to);
        let index = self.index_of(segment.file_id.first);
        let mut bytes = self.bytes() + segment.summary.bytes;
        match self.intact.get_mut(index) {
            Some(old) if old.file_id == segment.file_id => {
                bytes -= std::mem::replace(old, segment.into()).summary.bytes
            }
            next => {
                let fits = next.is_none_or(|next| segment.summary.end <= next.file_id.first);
                assert!(fits, "intact segments must not overlap");
                self.intact.insert(index, segment.into())
            }
        }
        self.bytes.set(bytes);
        if is_stale || purged_to > self.purged_to {
            self.quarantine_stale(purged_to);
        }
    }

    /// Puts a rewritten segment in the place of the intact ones that it overlaps, and returns those.
    /// Any that a `held` backup needs, because the new one is compacted past its cut, is quarantined.
    pub fn replace(&mut self, new: EventSegment, held: &[Range<Offset>]) -> Vec<Arc<EventSegment>> {
        let Range { start, end } = new.offsets();
        let overlapped = self.intact.drain(self.index_of(start)..self.index_of(end));
        let (kept, replaced): (Vec<_>, _) = overlapped.partition(|old| {
            held.iter().any(|it| old.serves_backup(it) && new.is_compacted_past(it.end))
        });
        self.quarantined.extend(kept);
        self.put(new);
        self.recount();
        replaced
    }

    fn quarantine_stale(&mut self, purged_to: Offset) {
        self.purged_to = self.purged_to.max(purged_to);
        let is_stale = |it: &Arc<EventSegment>| it.clean_to() < self.purged_to;
        self.quarantined.extend(self.intact.iter().filter(|it| is_stale(it)).cloned());
        self.intact.retain(|it| !is_stale(it));
        self.recount();
    }

    fn recount(&mut self) {
        self.bytes.set(self.intact.iter().map(|it| it.summary.bytes).sum());
    }

    /// Whether this file is among the intact segments, under this name.
    pub fn is_intact(&self, segment: &EventSegment) -> bool {
        self.intact_as(segment).is_some()
    }

    pub fn intact_as(&self, segment: &EventSegment) -> Option<&Arc<EventSegment>> {
        self.at_or_after(segment.file_id.first).filter(|it| it.name() == segment.name())
    }

    pub fn put_quarantined(&mut self, segment: EventSegment) {
        self.flag.raise();
        self.quarantine_stale(segment.purged_to());
        self.quarantined.push(segment.into());
    }

    /// Marks every open segment as synced, also a damaged one, whose sound events may have no other copy.
    /// Returns the earlier state of those that changed, which the caller must now sync.
    pub fn mark_synced(&mut self) -> Vec<Arc<EventSegment>> {
        let mark = |segment: &mut Arc<EventSegment>| {
            segment.as_synced().map(|synced| std::mem::replace(segment, synced.into()))
        };
        self.intact.iter_mut().chain(&mut self.quarantined).filter_map(mark).collect()
    }

    /// Quarantines the segment and returns true, unless it has been renamed or deleted since the
    /// caller looked it up.
    pub fn quarantine(&mut self, segment: &EventSegment) -> bool {
        let is_current = self.is_intact(segment);
        if is_current {
            self.flag.raise();
            self.quarantined.extend(self.intact.remove(self.index_of(segment.file_id.first)));
            self.recount();
        }
        is_current
    }

    /// The end of the segments whose events all have dates before `cutoff`. A hole counts as no older
    /// than the events after it, so it can only make us keep more.
    pub fn end_before(&self, cutoff: Timestamp) -> Offset {
        let is_old = |segment: &&Arc<EventSegment>| segment.summary.last_commit_time < cutoff;
        let old =
            self.intact.iter().take_while(is_old).chain(self.quarantined.iter().filter(is_old));
        old.map(|segment| segment.summary.end).max().unwrap_or_default()
    }

    /// Removes and returns the segments that lie wholly before `start_offset`, but for those
    /// with `held` offsets.
    pub fn drop_before(
        &mut self,
        start_offset: Offset,
        held: &[Range<Offset>],
    ) -> Vec<Arc<EventSegment>> {
        let before = self.intact.drain(..self.index_of(start_offset));
        let (kept, mut dropped): (Vec<_>, Vec<_>) =
            before.partition(|it| overlaps_any(held, it.offsets()));
        kept.into_iter().rev().for_each(|it| self.intact.push_front(it));
        self.recount();
        dropped.extend(self.quarantined.extract_if(.., |it| {
            it.summary.end <= start_offset && !overlaps_any(held, it.offsets())
        }));
        dropped
    }

    /// Removes and returns the segments, of either kind, that `is_needless` selects.
    pub fn drop_if(
        &mut self,
        is_needless: impl Fn(&EventSegment) -> bool,
    ) -> Vec<Arc<EventSegment>> {
        self.flag.raise();
        let (dropped, kept): (VecDeque<_>, _) =
            self.intact.drain(..).partition(|it| is_needless(it));
        self.intact = kept;
        self.recount();
        dropped.into_iter().chain(self.quarantined.extract_if(.., |it| is_needless(it))).collect()
    }

    /// Removes and returns the segments that reach past `end`, each with whether it was intact.
    pub fn drop_after(&mut self, end: Offset) -> Vec<(Arc<EventSegment>, bool)> {
        self.flag.raise();
        self.purged_to = self.purged_to.min(end);
        let intact = self.intact.drain(self.index_of(end)..).map(|it| (it, true));
        let quarantined = self.quarantined.extract_if(.., |it| it.summary.end > end);
        let dropped = intact.chain(quarantined.map(|it| (it, false))).collect();
        self.recount();
        dropped
    }

    /// Whether intact segments have all that readers and the `held` backups need of a quarantined one.
    pub fn is_replaced(&self, old: &EventSegment, start: Offset, held: &[Range<Offset>]) -> bool {
        let Range { start: first, end } = old.offsets();
        let is_needed = |held: &Range<Offset>| {
            old.serves_backup(held)
                && (self.is_compacted_past(held.end)
                    || !self.gaps(first.max(held.start)..end.min(held.end)).is_empty())
        };
        self.gaps(first.max(start)..end).is_empty() && !held.iter().any(is_needed)
    }

    /// Removes and returns the quarantined segments that are [replaced](Self::is_replaced).
    pub fn drop_replaced(
        &mut self,
        start: Offset,
        held: &[Range<Offset>],
    ) -> Vec<Arc<EventSegment>> {
        let (replaced, kept) =
            self.quarantined.iter().cloned().partition(|it| self.is_replaced(it, start, held));
        self.quarantined = kept;
        replaced
    }

    /// The index of the first intact segment that ends after `offset`.
    fn index_of(&self, offset: Offset) -> usize {
        self.intact.partition_point(|segment| segment.summary.end <= offset)
    }
}

/// The parts of the first range that no range of `present` covers. `present` must be in order.
pub fn subtract(
    Range { mut start, end }: Range<Offset>,
    present: impl Iterator<Item = Range<Offset>>,
) -> Vec<Range<Offset>> {
    let mut gaps = Vec::new();
    for present in
        present.take_while(|present| present.start < end).chain(std::iter::once(end..end))
    {
        if start < present.start {
            gaps.push(start..present.start);
        }
        start = start.max(present.end);
    }
    gaps
}
