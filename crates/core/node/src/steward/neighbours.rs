//! Heartbeats between nodes. They carry a mark, a clock reading and a map's version, and they
//! go out only as the disk syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::cluster_time::{Estimate, Readings, TimeReport};
use super::designation::{Attestor, Designation, Designations};
use super::slow_node::SpeedReport;
use super::witness::{BLINK, Mark, Testimony, Witness};
use crate::Incarnation;
use crate::envelope::PeerMessage;
use crate::context::{Interval, Context};

/// A peer that has been silent for this long has no say in the time.
const SILENCE: Duration = Duration::from_secs(3);
/// Status names a peer that has been silent for this long. Heartbeats wait for the disk, so this is
/// as long as a disk may take.
const REPORTED_SILENCE: Duration = Duration::from_secs(2);
/// The least gap between two maps sent to a peer that is behind.
const MAP_PERIOD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    mark: Mark,
    sent: Instant,
    wall: Timestamp,
    time: Option<TimeReport>,
    /// From the last heartbeat that came the other way. It bounds how old this one can be.
    echo: Option<(Incarnation, Instant)>,
    /// For how many microseconds the sender had had that one.
    echo_age: u32,
    map_version: u64,
    pub(super) speed: SpeedReport,
    pub(super) testimony: Option<Testimony>,
    /// How many testimonies the sender has counted, for any peer.
    testimonies: u32,
}

#[derive(Debug, Default)]
pub(super) struct Neighbours {
    /// By the map. We also answer any other node that sends to us.
    placed: BTreeSet<NodeId>,
    peers: BTreeMap<NodeId, Peer>,
    designations: Designations,
}

#[derive(Debug, Default)]
struct Peer {
    last: Option<(Instant, Heartbeat)>,
    /// When its heartbeats were last found to come from another run.
    changed: Instant,
    reading: Option<(Instant, Clock, Option<Estimate>)>,
    witness: Witness,
    maps: Interval,
}

impl Heartbeat {
    pub(super) fn attestor(&self, from: NodeId) -> Attestor {
        Attestor { node: from, run: self.mark.incarnation, testimonies: self.testimonies }
    }

    /// A time of ours that it is known to follow, if its sender had heard this run of ours.
    pub(super) fn sent_after(&self, cx: &Context) -> Option<Instant> {
        self.echo.filter(|(ours, _)| *ours == cx.state.config.incarnation).map(|(_, sent)| sent)
    }

    /// The time that our heartbeat and this answer to it spent on their way.
    pub(super) fn round_trip(&self, cx: &Context) -> Option<Duration> {
        let since_ours = cx.now.instant - self.sent_after(cx)?;
        Some(since_ours.saturating_sub(Duration::from_micros(self.echo_age.into())))
    }
}

impl Neighbours {
    pub fn follow_map(&mut self, cx: &Context) {
        self.placed = cx.state.map.neighbours(cx.id());
        self.peers.retain(|&node, _| !cx.state.map.is_retired(node));
        self.designations.retain(|node| !cx.state.map.is_retired(node));
        for &node in &self.placed {
            self.peers.entry(node).or_default();
        }
    }

    pub fn is_placed(&self, peer: NodeId) -> bool {
        self.placed.contains(&peer)
    }

    /// The peers whose heartbeats we should get, and lately have not.
    pub fn silent(&self, now: Instant) -> Vec<NodeId> {
        let last = |node| self.peers.get(node).and_then(|peer| peer.last);
        let is_heard = |node| last(node).is_some_and(|(heard, _)| now - heard <= REPORTED_SILENCE);
        self.placed.iter().filter(|&node| !is_heard(node)).copied().collect()
    }

    pub fn witness(&mut self, peer: NodeId) -> &mut Witness {
        &mut self.peers.entry(peer).or_default().witness
    }

    pub fn see_end(&mut self, peer: NodeId, run: Incarnation, flushed: u64, now: Instant) {
        self.witness(peer).see_end(run, flushed, now);
        self.designations.see_end(peer, run, now);
    }

    pub fn designate(&mut self, cx: &Context) -> Designation {
        self.designations.designate(&self.placed, cx.now.instant)
    }

    pub fn hear(&mut self, from: NodeId, heartbeat: Heartbeat, cx: &Context) {
        let (now, sent_after) = (cx.now.instant, heartbeat.sent_after(cx));
        let peer = self.peers.entry(from).or_default();
        // A straggler from an earlier run must not make us forget that we have seen a later one.
        if peer.last.is_some_and(|(_, last)| last.mark.incarnation != heartbeat.mark.incarnation) {
            peer.changed = now;
        }
        peer.witness.hear(heartbeat.mark, sent_after.filter(|&after| after >= peer.changed), now);
        if let Some(after) = sent_after {
            self.designations.hear(heartbeat.attestor(from), after, now);
        }
        if peer.last.replace((now, heartbeat)).is_none_or(|(heard, _)| now - heard >= SILENCE) {
            peer.maps = Interval::default();
        }
        // One that was long on its way says too little of the peer's clock.
        if let Some(after) = sent_after.filter(|&after| now - after <= BLINK) {
            let time = heartbeat.time.map(|time| time.read(after, now));
            peer.reading = Some((now, Clock::read(heartbeat.wall, after, now), time));
        }
    }

    pub fn beat(
        &mut self,
        mark: Mark,
        time: Option<TimeReport>,
        speed: SpeedReport,
        cx: &mut Context,
    ) {
        let (now, map_version) = (cx.now.instant, cx.state.map.version);
        let testimonies = self.designations.testimonies();
        let us = Attestor { node: cx.id(), run: mark.incarnation, testimonies };
        for (&node, peer) in &self.peers {
            if let Some(testimony) = peer.witness.testimony() {
                self.designations.count(us, node, testimony, now);
            }
        }
        for (&node, peer) in &mut self.peers {
            let recent = peer.last.filter(|(heard, _)| now - *heard < SILENCE).map(|(_, it)| it);
            if recent.is_none() && !self.placed.contains(&node) {
                continue;
            }
            let may_give = |it: &Testimony| self.designations.may_give(us, node, *it, now);
            let heartbeat = Heartbeat {
                mark,
                sent: now,
                wall: cx.now.wall,
                time,
                echo: recent.map(|theirs| (theirs.mark.incarnation, theirs.sent)),
                echo_age: peer.last.map_or(0, |(heard, _)| (now - heard).as_micros() as u32),
                map_version,
                speed,
                testimony: peer.witness.testimony().filter(may_give),
                testimonies: self.designations.testimonies(),
            };
            cx.send(node, GroupId::Control, PeerMessage::Heartbeat(heartbeat.into()));
            // A silent peer may be waiting to learn that we exist.
            let is_behind = recent.is_none_or(|theirs| theirs.map_version < map_version);
            let period = if recent.is_some() { MAP_PERIOD } else { SILENCE };
            if is_behind && map_version > 1 && peer.maps.is_due(now, period) {
                cx.send(node, GroupId::Control, PeerMessage::Map(Arc::clone(&cx.state.map)));
            }
        }
    }

    /// `None` while we have neighbours and have heard from none. One that is known to be down and
    /// holds nothing is not waited for: it may never be back, and nothing else needs it.
    pub fn clocks(&self, cx: &Context) -> Option<Readings> {
        let now = cx.now.instant;
        let reading = |peer: &Peer| peer.reading.filter(|(taken, ..)| now - *taken < SILENCE);
        let recent = self.peers.values().filter_map(reading);
        let mut readings: Vec<_> = recent.clone().map(|(_, wall, _)| wall).collect();
        let map = &cx.state.map;
        let is_awaited = |node: &NodeId| {
            map.members[node].silent_since.is_none() || map.holders().contains(node)
        };
        if readings.is_empty() && self.placed.iter().any(is_awaited) {
            return None;
        }
        readings.push(Clock::read(cx.now.wall, now, now));
        let peers = recent.filter_map(|(.., time)| time).collect();
        let is_heard = |node| self.peers.get(node).and_then(reading).is_some();
        let is_complete = self.placed.iter().all(|node| is_heard(node) || !is_awaited(node));
        Some(Readings { walls: Clock::agree(readings), peers, is_complete })
    }
}
