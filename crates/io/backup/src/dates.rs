//! Dates the cuts of one backup command.
//!
//! - Cuts take turns, and each gets a later date than the last. So the order of the dates is that of
//!   the logs, for points and bases alike.
//! - A date is never taken back, so one that is far ahead would spoil all until then. Our clock is
//!   therefore not believed while it is well ahead of the nodes' clocks.
//! - The nodes' clocks are not believed while they are in doubt, or well behind the last date.
//!
//! See `journal/one-cut.md`.

use std::cell::Cell;
use std::time::Duration;

use futures::lock::{Mutex, MutexGuard};
use kore_model::{Instant, TimeOrigin, Timestamp};

use crate::{Progress, Source};

/// Clocks that differ by no more than this agree.
pub const SKEW_MAX: Duration = Duration::from_secs(10);

/// Whether cluster time may have been well behind the nodes' wall clocks.
pub fn may_be_behind(TimeOrigin { behind, .. }: TimeOrigin) -> bool {
    behind > SKEW_MAX && behind != TimeOrigin::UNSYNCHRONISED
}

/// What the nodes' wall clocks showed, unless they were in doubt.
pub fn wall_time(TimeOrigin { reached, behind, .. }: TimeOrigin) -> Option<Timestamp> {
    match behind {
        TimeOrigin::IN_DOUBT => None,
        TimeOrigin::UNSYNCHRONISED => Some(reached),
        _ => Some(reached + behind),
    }
}

/// The last date, and what the nodes have said of the time.
#[derive(Default)]
pub struct CutDates {
    turn: Mutex<()>,
    last: Cell<Timestamp>,
    /// The nodes' wall clocks, and when we heard that.
    nodes: Cell<Option<(Timestamp, Instant)>>,
    is_off_our_clock: Cell<bool>,
}

impl CutDates {
    pub fn after(last: Timestamp) -> Self {
        Self { last: last.into(), ..Self::default() }
    }

    pub fn last(&self) -> Timestamp {
        self.last.get()
    }

    pub fn knows_nodes(&self) -> bool {
        self.nodes.get().is_some()
    }

    pub fn note(&self, time: TimeOrigin, now: Instant) {
        self.nodes.set(wall_time(time).map(|it| (it, now)));
    }

    /// Returns the date of a cut that has not begun. Hold the guard through both its rounds.
    pub async fn next(&self, source: &impl Source) -> (Timestamp, MutexGuard<'_, ()>) {
        let turn = self.turn.lock().await;
        let ours = source.wall_clock();
        let date = self.date(ours, source.now());
        let is_off = (date - ours).max(ours - date) > SKEW_MAX;
        if !self.is_off_our_clock.replace(is_off) && is_off {
            source.report(Progress::ClockDisagrees { date });
        }
        (date, turn)
    }

    fn date(&self, ours: Timestamp, now: Instant) -> Timestamp {
        let (last, nodes) = (self.last(), self.nodes.get().map(|(time, at)| time + (now - at)));
        let believed = nodes.filter(|&it| (last..ours).contains(&(it + SKEW_MAX))).unwrap_or(ours);
        self.last.set(believed.max(last.moved(1)));
        self.last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_rises_and_follows_neither_a_clock_that_is_ahead_nor_nodes_that_fell_behind() {
        const NOW: Timestamp = Timestamp(1 << 40);
        const DAY: i64 = 86_400_000;
        for (ours, nodes, date) in
            [(5, 0, 5), (DAY, 0, 0), (-DAY, 0, -1999), (0, DAY, 0), (0, -DAY, 0)]
        {
            let (dates, now) = (CutDates::after(NOW.moved(-2000)), Instant::default());
            dates.note(TimeOrigin { reached: NOW.moved(nodes), ..TimeOrigin::default() }, now);
            assert_eq!(dates.date(NOW.moved(ours), now), NOW.moved(date), "{ours}, {nodes}");
        }
    }
}
