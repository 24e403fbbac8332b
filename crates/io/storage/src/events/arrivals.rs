//! Bounds how young a segment's events can be. A commit time alone does not: a leader that wakes from
//! a pause of its machine can go by the old time for a moment.
//!
//! An event is no younger than the time at which this process first had it. That says little of one
//! from before the process started, or from before a snapshot, so those go by their commit times.
//!
//! See `journal/bugs/bug-495-events-aged-by-a-pause.md`.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Offset, Timestamp};

/// Heartbeats tell a woken node the time within this long.
const WAKING: Duration = Duration::from_secs(5);

/// When one partition log's events arrived. It does no IO.
#[derive(Debug, Default)]
pub struct Arrivals {
    /// Rising offsets, each with the time from which the events since the last one age, at the earliest.
    marks: VecDeque<(Offset, Timestamp)>,
}

impl Arrivals {
    /// The events up to `end` that have not been noted go by their commit times.
    pub fn inherit(&mut self, end: Offset) {
        self.note(end, Timestamp(0));
    }

    /// The log ends at `end` by `now`.
    pub fn note(&mut self, end: Offset, now: Timestamp) {
        if self.marks.back().is_none_or(|&(last, _)| last < end) {
            self.marks.push_back((end, now));
        }
    }

    /// Our own time has leapt, so the last marks may be too early.
    pub fn leap(&mut self, from: Timestamp, to: Timestamp) {
        let recent = self.marks.iter_mut().filter(|(_, time)| from <= *time + WAKING);
        recent.for_each(|(_, time)| *time = to.max(*time));
    }

    /// The offsets from `end` on go to other events.
    pub fn truncate(&mut self, end: Offset) {
        self.marks.retain(|&(offset, _)| offset <= end);
    }

    /// Drops the marks of deleted events. Drops those that none of the segments needs too, if there are
    /// many. The segments end at `ends`.
    pub fn prune(
        &mut self,
        start: Offset,
        ends: impl ExactSizeIterator<Item = Offset>,
        written: Offset,
    ) {
        self.marks.drain(..self.marks.partition_point(|&(offset, _)| offset <= start));
        if self.marks.partition_point(|&(offset, _)| offset < written) > ends.len() {
            let mut ends = ends.peekable();
            self.marks.retain(|&(offset, _)| {
                let covered = std::iter::from_fn(|| ends.next_if(|&end| end <= offset)).count();
                covered > 0 || offset >= written
            });
        }
    }

    /// When the event before `end` arrived. One that has yet to be noted is newer than any time.
    pub fn time_before(&self, end: Offset) -> Timestamp {
        let mark = self.marks.get(self.marks.partition_point(|&(offset, _)| offset < end));
        mark.map_or(Timestamp(u64::MAX), |&(_, time)| time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_is_trimmed_before_it_is_written_keeps_no_old_marks() {
        let mut arrivals = Arrivals::default();
        for end in 1..100 {
            arrivals.note(Offset(end), Timestamp(end));
            arrivals.prune(Offset(end - 1), std::iter::empty(), Offset(0));
            assert_eq!(arrivals.marks, [(Offset(end), Timestamp(end))]);
        }
    }
}
