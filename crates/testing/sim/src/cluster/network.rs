//! Carries envelopes, and tells system workers no more about their peers than TCP would.
//!
//! A shard's envelope may be lost, delayed, reordered or repeated. A system worker's travel in order on
//! a *line*. A line that loses one is broken, and its far end finds that out late or never. Only a
//! line that has lost nothing can end in order, and only when its process ends on a live machine.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use derive_more::From;
use kore_model::NodeId;
use kore_node::{Envelope, Incarnation, Input, LinkEvent, Urgency, WorkerId};
use tracing::trace;

use super::host::Life;
use super::{Cluster, Due, HostId, Process};
use crate::Time;
use crate::chance::Chance;

/// How long the far host takes to accept or refuse a connection.
const DIAL: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug, From, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Host(HostId),
    Client(usize),
}

#[derive(Clone, Debug)]
pub struct Weather {
    pub latency_micros: Range<u64>,
    pub loss_percent: u32,
    pub repeat_percent: u32,
    /// These take up to seconds, and so turn up long after their sender has moved on.
    pub straggler_percent: u32,
}

/// An envelope on its way.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub from: NodeId,
    pub to: NodeId,
    pub envelope: Envelope,
}

/// What a script wants done with a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Drop,
    /// Put it in [`Network::held`], for [`Cluster::deliver`].
    Hold,
    /// Pass it, and hold a copy.
    Copy,
}

type Rule = Box<dyn FnMut(&Parcel) -> Fate>;

#[derive(Default)]
pub struct Network {
    pub weather: Weather,
    pub held: Vec<Parcel>,
    /// Added to whatever these hosts send to their peers.
    pub delays: BTreeMap<HostId, Duration>,
    /// From, to.
    cuts: BTreeSet<(Party, Party)>,
    /// For a party and a host, the other host to which that one's address leads.
    wrong_routes: BTreeMap<(Party, HostId), HostId>,
    rule: Option<Rule>,
}

/// A system worker's connection to one process of a peer.
pub(super) struct Line {
    host: HostId,
    far_end: Incarnation,
    last_arrival: Time,
    had_heartbeat: bool,
}

impl Default for Weather {
    fn default() -> Self {
        Self { latency_micros: 50..400, loss_percent: 0, repeat_percent: 0, straggler_percent: 0 }
    }
}

impl Weather {
    pub(crate) fn delay(&self, chance: &mut Chance) -> Duration {
        if chance.percent(self.straggler_percent) {
            chance.millis(10..3000)
        } else {
            chance.micros(self.latency_micros.clone())
        }
    }
}

impl Network {
    pub fn cut_one_way(&mut self, from: impl Into<Party>, to: impl Into<Party>) {
        self.cuts.insert((from.into(), to.into()));
    }

    pub fn cut(&mut self, one: impl Into<Party> + Copy, other: impl Into<Party> + Copy) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    pub fn mend_one_way(&mut self, from: Party, to: Party) {
        self.cuts.remove(&(from, to));
    }

    /// From now on, `party` gets to `host` when it dials the address of `meant`, as with DNS that is
    /// out of date. If the two are the same, the address is right again.
    pub fn misdirect(&mut self, party: impl Into<Party>, meant: HostId, host: HostId) {
        self.wrong_routes.insert((party.into(), meant), host);
    }

    pub(super) fn forget_routes_to(&mut self, host: HostId) {
        self.wrong_routes.retain(|_, to| *to != host);
    }

    pub(super) fn resolve(&self, party: Party, meant: HostId) -> HostId {
        self.wrong_routes.get(&(party, meant)).copied().unwrap_or(meant)
    }

    /// Lets `rule` choose the fate of every parcel from now on.
    pub fn intercept(&mut self, rule: impl FnMut(&Parcel) -> Fate + 'static) {
        self.rule = Some(Box::new(rule));
    }

    /// Ends all cuts, bad weather, wrong routes and interception.
    pub fn heal(&mut self) {
        *self = Self { held: std::mem::take(&mut self.held), ..Self::default() };
    }

    pub fn reaches(&self, from: Party, to: Party) -> bool {
        !self.cuts.contains(&(from, to))
    }

    pub fn joins(&self, one: Party, other: Party) -> bool {
        self.reaches(one, other) && self.reaches(other, one)
    }

    fn delay_from(&self, host: HostId, chance: &mut Chance) -> Duration {
        self.weather.delay(chance) + self.delays.get(&host).copied().unwrap_or_default()
    }

    fn lets_pass(&mut self, parcel: &Parcel) -> bool {
        let fate = self.rule.as_mut().map_or(Fate::Pass, |rule| rule(parcel));
        if matches!(fate, Fate::Hold | Fate::Copy) {
            self.held.push(parcel.clone());
        }
        matches!(fate, Fate::Pass | Fate::Copy)
    }
}

impl Cluster {
    /// Cuts the host off from all the others, but not from clients.
    pub fn isolate(&mut self, host: HostId) {
        self.hosts().filter(|&other| other != host).for_each(|other| self.network.cut(host, other));
    }

    /// Hands a parcel to its node now, if that is running.
    pub fn deliver(&mut self, parcel: Parcel) {
        self.deliver_at(self.host_of(parcel.to), parcel);
    }

    pub(super) fn deliver_at(&mut self, host: HostId, Parcel { from, to, envelope }: Parcel) {
        if let Some(process) = self[host].process().filter(|process| process.node == to) {
            self.post(host, process.worker_of(envelope.group()), Input::Peer { from, envelope });
        }
    }

    pub(super) fn send(&mut self, host: HostId, sender: WorkerId, to: NodeId, envelope: Envelope) {
        let from = self.running(host).node;
        assert_ne!(from, to, "a node sends nothing to itself");
        let parcel = Parcel { from, to, envelope: self.through_bytes(&envelope) };
        let peer = self.reached(host, to);
        let passes = self.network.lets_pass(&parcel)
            && self.network.reaches(host.into(), peer.into())
            && !self.chance.percent(self.network.weather.loss_percent)
            && match self[peer].process() {
                Some(process) if process.node == to => self.shake_hands(host, peer),
                // No handshake could be made, so a shard's envelope cannot wait for a clone.
                _ => {
                    peer == self.host_of(to)
                        && (sender == WorkerId::SYSTEM || self[self.clone_host()].is_shelved())
                }
            };
        trace!("{} node {to} {envelope:?}", if passes { "->" } else { "-x" });
        if sender == WorkerId::SYSTEM {
            self.send_on_line(host, parcel, passes);
        } else if passes {
            if self.chance.percent(self.network.weather.repeat_percent) {
                let delay = self.chance.micros(50..3_000_000);
                self.agenda.after(delay, Due::Arrival(peer, Box::new(parcel.clone())));
            }
            let mut delay = self.network.delay_from(host, &mut self.chance);
            // A busy server holds these for a packet that is going anyway.
            if parcel.envelope.urgency() != Urgency::Now {
                delay += self.chance.micros(50..5_000);
            }
            self.agenda.after(delay, Due::Arrival(peer, Box::new(parcel)));
        }
    }

    fn through_bytes(&mut self, envelope: &Envelope) -> Envelope {
        let mut bytes = Vec::with_capacity(256);
        envelope.encode(&mut bytes);
        self.digest(&bytes);
        Envelope::decode(&bytes).expect("an envelope survives its encoding")
    }

    fn send_on_line(&mut self, host: HostId, parcel: Parcel, passes: bool) {
        let (group, Parcel { from, to, envelope }) = (parcel.envelope.group(), parcel);
        let (peer, incarnation) = (self.reached(host, to), self.running(host).incarnation);
        let line = self.running(host).lines.remove(&to);
        if !passes {
            return line.into_iter().for_each(|line| self.break_line(from, incarnation, &line));
        }
        let link = match &self[peer].life {
            Life::Shelved | Life::Off => return,
            Life::Idle => LinkEvent::Refused { dialled: self.clocks(host).instant },
            Life::Joining { .. } => LinkEvent::EmptyDisk,
            Life::Running(process) if process.node != to && self.map.is_replaced(process.node) => {
                LinkEvent::EmptyDisk
            }
            Life::Running(process) if process.node != to => return,
            Life::Running(process) => {
                let (far_end, is_paused) = (process.incarnation, process.is_paused);
                let line = line.filter(|line| line.far_end == far_end);
                // A new line needs a handshake.
                if line.is_none() && (is_paused || !self.network.reaches(peer.into(), host.into()))
                {
                    return;
                }
                let earliest = line.as_ref().map_or(Time::ZERO, |line| line.last_arrival);
                let arrival =
                    earliest.max(self.now() + self.network.delay_from(host, &mut self.chance));
                let had_heartbeat =
                    envelope.is_heartbeat() || line.as_ref().is_some_and(|line| line.had_heartbeat);
                self.running(host)
                    .lines
                    .insert(to, Line { host: peer, far_end, last_arrival: arrival, had_heartbeat });
                let input = Box::new(Input::Peer { from, envelope });
                let worker = self.running(peer).worker_of(group);
                self.agenda.at(arrival, Due::Input(peer, far_end, worker, input));
                let None = line else { return };
                LinkEvent::Reached(far_end)
            }
        };
        if self.network.reaches(peer.into(), host.into()) {
            self.tell(host, incarnation, self.now() + DIAL, to, link);
        }
    }

    /// The host's process has ended.
    pub(super) fn close_lines(&mut self, host: HostId, process: &Process) {
        for line in process.lines.values() {
            let peer = line.host;
            let is_orderly = line.had_heartbeat
                && self[host].has_power()
                && self.network.reaches(host.into(), peer.into())
                && !self.chance.percent(self.network.weather.loss_percent);
            if is_orderly {
                let arrival = self.now() + self.network.weather.delay(&mut self.chance);
                let link = LinkEvent::Ended {
                    incarnation: process.incarnation,
                    flushed: process.log.flushed,
                };
                self.tell(peer, line.far_end, arrival.max(line.last_arrival), process.node, link);
            } else {
                self.break_line(process.node, process.incarnation, line);
            }
        }
    }

    fn break_line(&mut self, from: NodeId, incarnation: Incarnation, line: &Line) {
        if self.chance.percent(70) {
            let at = self.now().max(line.last_arrival) + self.chance.millis(1..4000);
            self.tell(line.host, line.far_end, at, from, LinkEvent::Broken(incarnation));
        }
    }

    fn tell(
        &mut self,
        host: HostId,
        process: Incarnation,
        at: Time,
        peer: NodeId,
        link: LinkEvent,
    ) {
        trace!("{host} will hear {link:?} of node {peer} at {at:?}");
        let input = Box::new(Input::Link { peer, link });
        self.agenda.at(at, Due::Input(host, process, WorkerId::SYSTEM, input));
    }
}
