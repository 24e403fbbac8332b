//! What heartbeats say of a node's clocks, and the votes among the wall clocks that are heard.

use std::time::Duration;

use kore_model::{Instant, Timestamp};
use serde::{Deserialize, Serialize};

use crate::bounds::{ClockBounds, ClockReading};
use crate::{LEAP_MIN, Leaps, TimeBounds, WallOffset};

/// Wall clocks set cluster time only if a majority of them agrees this well.
pub(crate) const AGREEMENT: Duration = Duration::from_millis(1500);

/// One node's knowledge of cluster time. `T` bounds a clock, or its time at one instant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Estimate<T = ClockBounds> {
    /// Cluster time, less what it has been set by. Nodes of any epoch can compare this.
    pub elapsed: T,
    pub source: Source,
    pub leaps: Leaps,
    /// What `elapsed` was when a majority last agreed with it.
    pub agreed: Timestamp,
    /// What it was at the last stop that it leaves out, or left out.
    pub stopped: Timestamp,
    /// How far most wall clocks were ahead when the time was last known. That is no part of a stop.
    pub lead: Duration,
    /// Whether cluster time was following a majority of synchronised clocks then.
    pub was_synchronised: bool,
}

/// Where an [`Estimate`] comes from. The later are the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Source {
    /// The wall clocks, because nobody has told a new node the time.
    Guess,
    /// The time saved before a reboot. It is only a lower bound, so nothing is served by it.
    Floor,
    /// A peer, which may have been paused. So a copy is no second clock, and outvotes nothing later.
    Copy,
    Own,
}

/// A node's clocks at one instant, for its heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReport {
    pub(crate) wall: Timestamp,
    pub(crate) is_synchronised: bool,
    pub(crate) time: Option<Estimate<TimeBounds>>,
    /// The elapsed time at which the node last made up for a pause.
    pub(crate) woke: Timestamp,
    /// The machine's boot ID, which names its monotonic clock. It is 0 if unknown.
    pub(crate) boot: u64,
    pub(crate) findings: Findings,
}

/// What a node has made of the other clocks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    /// The wall clocks' last offset after which a majority still had its time.
    pub offset: Option<WallOffset>,
    /// See [`crate::outvoted::OutvotedClock::suspects_a_pause`].
    pub suspects_a_pause: bool,
    /// How far its own clock is ahead of its time, if it ran through that lead and was outvoted.
    pub outvoted_by: Duration,
    /// The latest elapsed time at which it knows that any majority had its time.
    pub relayed: Timestamp,
}

/// A [`ClockReport`], against our monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    /// The report was made after this instant.
    pub(crate) after: Instant,
    wall: ClockBounds,
    is_synchronised: bool,
    pub(crate) time: Option<Estimate>,
    pub(crate) woke: Timestamp,
    pub(crate) boot: u64,
    pub(crate) findings: Findings,
}

/// The clocks that a node has recently read.
#[derive(Clone, Debug)]
pub struct Heard {
    pub now: Instant,
    /// Our own wall clock, and whether it is synchronised.
    pub wall: (Timestamp, bool),
    pub peers: Vec<PeerClock>,
    /// How many clocks have a vote, with ours, whether they were heard or not.
    pub voters: usize,
    /// How many nodes the cluster has, whether they are neighbours or not.
    pub nodes: usize,
}

impl<T> Estimate<T> {
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Estimate<U> {
        let Self { elapsed, source, leaps, agreed, stopped, lead, was_synchronised } = self;
        Estimate {
            elapsed: convert(elapsed),
            source,
            leaps,
            agreed,
            stopped,
            lead,
            was_synchronised,
        }
    }

    pub fn new(elapsed: T, source: Source) -> Self {
        let (leaps, agreed, stopped, lead) = Default::default();
        Self { elapsed, source, leaps, agreed, stopped, lead, was_synchronised: false }
    }
}

impl Estimate {
    pub fn date(&self) -> ClockBounds {
        self.elapsed.shift(self.leaps.set_ms)
    }
}

impl ClockReport {
    /// Reads a report that was made at some instant from `after` to `by` on our monotonic clock. Its
    /// sender had `waited` for so much of that before it made it. So the bounds are only as wide as
    /// a round trip, and the vote leaves no node further than that from the others.
    pub fn read(self, after: Instant, waited: Duration, by: Instant) -> PeerClock {
        let read = |time| ClockBounds::read(time, by.min(after + waited), by);
        let wall = read(TimeBounds { earliest: self.wall, latest: self.wall });
        let time = self.time.map(|time| time.map(read));
        let Self { is_synchronised, woke, boot, findings, .. } = self;
        PeerClock { after, wall, is_synchronised, time, woke, boot, findings }
    }
}

impl Heard {
    pub(crate) fn own_wall(&self) -> ClockBounds {
        ClockBounds::exactly(ClockReading::new(self.wall.0, self.now))
    }

    pub(crate) fn times(&self) -> impl Iterator<Item = Estimate> + Clone {
        self.peers.iter().filter_map(|peer| peer.time)
    }

    /// Every reading was made after this instant.
    pub(crate) fn since(&self) -> Instant {
        self.peers.iter().map(|peer| peer.after).min().unwrap_or(self.now)
    }

    pub(crate) fn majority(&self) -> usize {
        self.voters.max(self.peers.len() + 1) / 2 + 1
    }

    /// The median of the wall clocks that were heard. Two that differ are both kept, as its bounds.
    pub(crate) fn walls(&self) -> ClockBounds {
        let count = self.peers.len().div_ceil(2) + 1;
        self.walls_shared_by(count, false).expect("so many were heard")
    }

    /// The same vote, if the clocks that were not heard cannot change it.
    pub(crate) fn majority_walls(&self) -> Option<ClockBounds> {
        self.walls_shared_by(self.majority(), false)
    }

    /// The time that a majority of the wall clocks agrees on, if there is one.
    pub(crate) fn agreed_walls(&self, must_be_synchronised: bool) -> Option<ClockBounds> {
        let walls = self.walls_shared_by(self.majority(), must_be_synchronised);
        walls.filter(|walls| walls.latest - walls.earliest <= AGREEMENT)
    }

    /// Whether a majority of the wall clocks is synchronised, and may agree on this time. Slow
    /// heartbeats leave their bounds too wide to show that they do.
    pub(crate) fn may_agree_on(&self, time: ClockBounds) -> bool {
        self.each_wall(true).filter(|it| it.distance(time) <= LEAP_MIN).count() >= self.majority()
    }

    fn walls_shared_by(&self, count: usize, must_be_synchronised: bool) -> Option<ClockBounds> {
        ClockBounds::shared_by(self.each_wall(must_be_synchronised).collect(), count)
    }

    pub(crate) fn synchronised_peers(&self) -> impl Iterator<Item = ClockBounds> {
        self.peers.iter().filter(|it| it.is_synchronised).map(|it| it.wall)
    }

    /// Each node's time and offset, with ours.
    pub(crate) fn offsets(
        &self,
        ours: &Estimate,
        offset: Option<WallOffset>,
    ) -> impl Iterator<Item = (Estimate, Option<WallOffset>)> + Clone {
        let peers = self.peers.iter().filter_map(|it| Some((it.time?, it.findings.offset)));
        let epoch = ours.leaps.epoch;
        peers
            .chain([(*ours, offset)])
            .map(move |(time, it)| (time, it.filter(|it| it.is_of(epoch))))
    }

    pub(crate) fn each_wall(
        &self,
        must_be_synchronised: bool,
    ) -> impl Iterator<Item = ClockBounds> {
        let peers = self.peers.iter().map(|peer| (peer.wall, peer.is_synchronised));
        let all = peers.chain([(self.own_wall(), self.wall.1)]);
        let fit = all.filter(move |&(_, is_synchronised)| is_synchronised || !must_be_synchronised);
        fit.map(|(wall, _)| wall)
    }
}
