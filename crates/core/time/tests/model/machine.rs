//! One machine: its clocks, its disk, and the node's part in the rule.

use std::time::Duration;

use kore_model::{Instant, Timestamp};
use kore_time::{
    Checkers, ClockReport, ClusterClock, Heard, LoggedTime, NodeTime, PeerClock, SavedClock,
};

const EPOCH: Timestamp = Timestamp(1_800_000_000_000);
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// An honest kernel does not notice a smaller error. It is under one step of a pause.
const SYNCHRONISED_MS: i64 = 45;
const ECHO_AGE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Power {
    Running,
    /// The process is down, and the machine's clocks run.
    Idle,
    /// The virtual machine is paused, with its clocks.
    Paused,
    Off,
}

/// What a kernel says of its wall clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ntp {
    Absent,
    /// It is synchronised whenever it is right.
    Honest,
    Lying,
}

pub struct Machine {
    pub power: Power,
    pub is_isolated: bool,
    pub ntp: Ntp,
    pub wall_error_ms: i64,
    /// What NTP has yet to add to both clocks, at a millisecond in each step.
    pub slew_ms: i64,
    /// The time that the node last announced.
    pub time: Option<NodeTime>,
    pub checkers: Checkers,
    /// How many of the log's entries it has.
    pub entries: u64,
    uptime: Duration,
    boots: u64,
    clock: ClusterClock,
    saved: Option<SavedClock>,
    is_founder: bool,
    peers: [Option<(Instant, PeerClock)>; 3],
    /// Each peer's last heartbeat that has reached the socket of the paused machine.
    unread: [Option<ClockReport>; 3],
}

impl Machine {
    pub fn new(ntp: Ntp, boot: u64) -> Self {
        Self {
            power: Power::Running,
            is_isolated: false,
            ntp,
            wall_error_ms: 0,
            slew_ms: 0,
            time: None,
            checkers: Checkers::new(Instant(0)),
            entries: 0,
            uptime: Duration::from_secs(60),
            boots: boot,
            clock: ClusterClock::new(Some((boot, Duration::ZERO))),
            saved: None,
            is_founder: true,
            peers: [None; 3],
            unread: [None; 3],
        }
    }

    pub fn instant(&self) -> Instant {
        Instant(0) + self.uptime
    }

    pub fn wall(&self, now: Duration) -> Timestamp {
        (EPOCH + now).moved(self.wall_error_ms)
    }

    pub fn is_reachable(&self) -> bool {
        self.power == Power::Running && !self.is_isolated
    }

    pub fn pass(&mut self, span: Duration) {
        match self.power {
            Power::Running | Power::Idle => {
                let step_ms = self.slew_ms.signum();
                self.uptime += Duration::from_millis((span.as_millis() as i64 + step_ms) as u64);
                (self.slew_ms, self.wall_error_ms) =
                    (self.slew_ms - step_ms, self.wall_error_ms + step_ms);
            }
            Power::Paused => self.wall_error_ms -= span.as_millis() as i64,
            Power::Off => {}
        }
    }

    pub fn gain(&mut self, span: Duration) {
        self.uptime += span;
        self.wall_error_ms += span.as_millis() as i64;
    }

    pub fn jump_uptime(&mut self, span: Duration) {
        self.uptime += span;
    }

    pub fn start(&mut self) {
        if self.power == Power::Off {
            (self.boots, self.uptime) = (self.boots + 1, Duration::from_secs(20));
        }
        if matches!(self.power, Power::Off | Power::Idle) {
            let (uptime, now) = (Some((self.boots, self.uptime)), self.instant());
            let restore = |it| ClusterClock::restore(it, self.clock.companions(), uptime, now);
            self.clock = self.saved.map_or_else(|| ClusterClock::new(uptime), restore);
            (self.time, self.checkers, self.peers) = (None, Checkers::new(now), [None; 3]);
        }
        // They answer heartbeats that we sent before the pause.
        let (now, sent) = (self.instant(), Instant(0) + (self.uptime - ECHO_AGE));
        for (peer, unread) in self.peers.iter_mut().zip(std::mem::take(&mut self.unread)) {
            let unread = unread.filter(|_| self.power == Power::Paused);
            *peer = unread.map(|it| (now, it.read(sent, ECHO_AGE, now))).or(*peer);
        }
        self.power = Power::Running;
    }

    pub fn lose_disk(&mut self) {
        (self.power, self.saved, self.entries, self.is_founder) = (Power::Off, None, 0, false);
    }

    /// A node saves its time as it sends a heartbeat.
    pub fn heartbeat(&mut self, now: Duration) -> ClockReport {
        self.save();
        self.clock.report(self.wall(now), self.is_synchronised(), self.instant())
    }

    pub fn hear(&mut self, from: usize, report: ClockReport) {
        let now = self.instant();
        match self.power {
            Power::Running => self.peers[from] = Some((now, report.read(now, Duration::ZERO, now))),
            Power::Paused => self.unread[from] = Some(report),
            Power::Idle | Power::Off => {}
        }
    }

    fn heard(&self, now: Duration) -> Option<Heard> {
        let (instant, wall) = (self.instant(), (self.wall(now), self.is_synchronised()));
        let recent = self.peers.iter().flatten().filter(|(read, _)| instant - *read < PEER_TIMEOUT);
        let peers = Vec::from_iter(recent.map(|&(_, clock)| clock));
        (!peers.is_empty()).then_some(Heard { now: instant, wall, peers, voters: 3, nodes: 3 })
    }

    pub fn update(&mut self, now: Duration) {
        self.clock.tick(self.instant());
        if let Some(heard) = self.heard(now) {
            self.time = self.clock.update(&heard, || self.is_founder).or(self.time);
            if self.clock.has_outdated(self.saved.as_ref()) {
                self.save();
            }
        }
    }

    pub fn follow_log(&mut self, logged: LoggedTime) {
        self.clock.follow_log(logged);
    }

    pub fn knows_time(&self) -> bool {
        self.time.is_some_and(|it| !it.is_in_doubt())
    }

    /// The time by which it serves, if it does.
    pub fn date(&self) -> Option<Timestamp> {
        let time = self.time.filter(|_| self.power == Power::Running && self.knows_time())?;
        Some(time.at(self.instant()).earliest)
    }

    /// An operator has checked the wall clocks.
    pub fn accept_clocks(&mut self, after_pause: bool, now: Duration) {
        self.clock.accept(self.heard(now), after_pause, Instant(0), self.instant());
    }

    fn save(&mut self) {
        self.saved = self.clock.save(Some((self.boots, self.uptime)), self.instant());
    }

    pub fn is_synchronised(&self) -> bool {
        self.ntp == Ntp::Lying
            || self.ntp == Ntp::Honest && self.wall_error_ms.abs() <= SYNCHRONISED_MS
    }
}
