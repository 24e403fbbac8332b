//! Bounds how young a segment's events can be. A commit time alone does not: a leader that wakes from
//! a pause of its machine, or whose only follower does, goes by the old time for a moment.
//!
//! - An event is no younger than the time at which this process first had it.
//! - That says little of what it found at its start, or backfilled. But those events are no younger
//!   than one that was committed well after them either, because the leader had the time by then.
//!
//! See `journal/bug-495-events-aged-by-a-pause.md`.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Offset, Timestamp};

use super::segment::EventSegment;

/// Heartbeats tell a woken node the time within this long.
const WAKING: Duration = Duration::from_secs(5);
/// With no other bound, a pause is taken to be no longer than this, or than the age in question.
/// Otherwise a node that restarts often would never delete the end of an idle stream.
const PAUSE_MAX: Duration = Duration::from_secs(24 * 3600);

/// When one partition log's events arrived. It does no IO.
#[derive(Debug, Default)]
pub struct Arrivals {
    /// Rising offsets, each with a time by which the events before it existed.
    marks: VecDeque<(Offset, Timestamp)>,
    /// The events before this may have existed long before their marks.
    inherited_to: Offset,
}

impl Arrivals {
    pub fn inherit(&mut self, end: Offset) {
        self.inherited_to = self.inherited_to.max(end);
    }

    /// The log ends at `end` by `now`.
    pub fn note(&mut self, end: Offset, now: Timestamp) {
        if self.marks.back().is_none_or(|&(last, _)| last < end) {
            self.marks.push_back((end, now));
        }
    }

    /// Our own time has leapt, so the last marks may be too early.
    pub fn leap(&mut self, from: Timestamp, to: Timestamp) {
        let recent = self.marks.iter_mut().rev().take_while(|(_, time)| from <= *time + WAKING);
        recent.for_each(|(_, time)| *time = to.max(*time));
    }

    /// The offsets from `end` on go to other events.
    pub fn truncate(&mut self, end: Offset) {
        self.marks.retain(|&(offset, _)| offset <= end);
        self.inherited_to = self.inherited_to.min(end);
    }

    /// Drops the marks that none of the segments needs, if there are many. These end at `ends`.
    pub fn prune(&mut self, ends: impl ExactSizeIterator<Item = Offset>, written: Offset) {
        if self.marks.partition_point(|&(offset, _)| offset < written) > ends.len() {
            let mut ends = ends.peekable();
            self.marks.retain(|&(offset, _)| {
                let covered = std::iter::from_fn(|| ends.next_if(|&end| end <= offset)).count();
                covered > 0 || offset >= written
            });
        }
    }

    /// The time from which the segment must be kept for `age`. `later` are the segments after it.
    pub fn aged_from<'a>(
        &self,
        segment: &EventSegment,
        later: impl Iterator<Item = &'a EventSegment>,
        age: Duration,
    ) -> Timestamp {
        let (end, committed) = (segment.summary.end, segment.summary.last_commit_time);
        let mark = self.marks.get(self.marks.partition_point(|&(offset, _)| offset < end));
        let mut bound = mark.map_or(Timestamp(u64::MAX), |&(_, time)| time);
        if end <= self.inherited_to {
            let mut times = later.map(|it| it.summary.last_commit_time);
            let next = times.find(|&time| committed + WAKING <= time);
            bound = bound.min(next.unwrap_or(committed + age.max(PAUSE_MAX)));
        }
        bound.max(committed)
    }
}
