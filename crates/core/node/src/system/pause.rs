//! What nodes tell each other of pauses of their machines, in which all their clocks stood still.
//!
//! A lifetime begins by a time that a quorum of its partition has checked. So it is wrong only if
//! that whole quorum was paused, and then every later quorum has a node that was.
//!
//! See `journal/bugs/bug-162-paused-majority.md`.

use std::time::Duration;

use kore_model::{Instant, SkippedTime, Timestamp};
use serde::{Deserialize, Serialize};

use super::clock::{ClockBounds, ClockReading, LEAP_MIN_MS, NodeClocks};

/// Heartbeats confirm or correct a node's time within this long, even if a neighbour has just failed.
pub(crate) const CONFIRMATION_TIME: Duration = Duration::from_secs(4);

/// The times from `from` to `to` that a node has used may have been behind, by at most `by`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pause {
    pub from: Timestamp,
    pub to: Timestamp,
    pub by: Duration,
    /// The right time when the pause was found.
    pub found: Timestamp,
}

/// Finds this node's pauses, from the leaps of its time.
#[derive(Clone, Copy, Debug)]
pub(super) struct PauseDetector {
    /// Heartbeats have confirmed our time up to the first of these.
    unconfirmed: [Period; 2],
    reached: ClockReading,
}

#[derive(Clone, Copy, Debug)]
struct Period {
    began: Instant,
    time: Timestamp,
    /// The slowest clock by which a lifetime may have begun in it.
    slowest: ClockReading,
}

impl PauseDetector {
    pub fn new(time: Timestamp, latest: ClockReading, now: Instant) -> Self {
        let unconfirmed = [Period { began: now, time, slowest: latest }; 2];
        Self { unconfirmed, reached: latest }
    }

    pub fn confirmed_time(&self) -> Timestamp {
        self.unconfirmed[0].time
    }

    /// Returns a pause that has just been found. A majority of the neighbours has told us its time
    /// since `confirmed`. A leap can come in steps, because the first heartbeats that a node reads
    /// were sent early in its pause.
    pub fn update(
        &mut self,
        cluster: ClockBounds,
        reached: ClockReading,
        confirmed: Option<Instant>,
        now: Instant,
    ) -> Option<Pause> {
        let [first, second] = self.unconfirmed;
        let slowest = first.slowest.min(second.slowest);
        let pause = (reached.ahead_of(slowest.max(self.reached)) > LEAP_MIN_MS).then(|| {
            let (from, to, found) = (first.time, slowest.at(now), reached.at(now));
            Pause { from, to, by: reached - slowest, found }
        });
        self.reached = reached;
        if confirmed >= Some(second.began) {
            let time = cluster.earliest.at(now);
            self.unconfirmed = [second, Period { began: now, time, slowest: cluster.latest }];
        }
        self.unconfirmed[1].slowest = self.unconfirmed[1].slowest.min(cluster.latest);
        pause
    }
}

/// A follower's time, in its answer to a ReadIndex.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FollowerTime {
    pub epoch: u64,
    pub reached: Timestamp,
    latest: Timestamp,
    /// Its time when heartbeats last confirmed that.
    confirmed: Timestamp,
    /// Its process knows of no pause before this time.
    pub watched_since: Timestamp,
    last_pause: Option<Pause>,
}

impl NodeClocks {
    /// The leaps that retention must allow for. An event that was stamped after our last pause, and
    /// before we found it, looks older by that too.
    pub fn skipped_with_pause(&self) -> SkippedTime {
        let SkippedTime { until, total } = self.skipped;
        self.last_pause.map_or(self.skipped, |pause| SkippedTime {
            until: until.max(pause.found),
            total: total.saturating_add(pause.by),
        })
    }

    pub fn follower_time(&self, now: Instant) -> FollowerTime {
        FollowerTime {
            epoch: self.epoch,
            reached: self.reached.at(now),
            // A stop in doubt is no pause.
            latest: self.cluster.latest.at(now) + self.stop.map_or(Duration::ZERO, |stop| stop.max),
            confirmed: self.confirmed_time,
            watched_since: self.watched_since,
            last_pause: self.last_pause,
        }
    }

    /// The follower's last pause, which it may not know of yet. It answered after `asked`.
    pub fn pause_of(&self, follower: &FollowerTime, asked: Instant, now: Instant) -> Option<Pause> {
        let FollowerTime { epoch, reached, latest, confirmed, last_pause, .. } = *follower;
        let is_behind = latest.moved(LEAP_MIN_MS) < self.reached.at(asked);
        let found = self.reached.at(now);
        // It may have taken a first step.
        let step = last_pause.filter(|it| confirmed <= it.found).map_or(Duration::ZERO, |it| it.by);
        let unknown = Pause { from: confirmed, to: latest, by: found - reached + step, found };
        let pause = if is_behind { Some(unknown) } else { last_pause };
        pause.filter(|_| epoch == self.epoch)
    }
}
