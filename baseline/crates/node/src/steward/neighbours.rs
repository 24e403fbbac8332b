//! Heartbeats between nodes. They carry a mark, a clock reading and a map's version, and they
//! go out only as the disk syncs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use super::clock::{Clock, Reading};
use super::witness::{BLINK, Mark, Testimony, Witness};
use crate::Incarnation;
use crate::envelope::Body;
use crate::turn::{Metronome, Turn};

/// A peer that has been silent for this long has no say in the time.
const SILENCE: Duration = Duration::from_secs(3);
/// The least gap between two maps sent to a peer that is behind.
const MAP_PERIOD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    mark: Mark,
    sent: Instant,
    wall: Timestamp,
    /// From the last heartbeat that came the other way. It bounds how old this one can be.
    echo: Option<(Incarnation, Instant)>,
    map_version: u64,
    pub(super) testimony: Option<Testimony>,
}

#[derive(Debug, Default)]
pub(super) struct Neighbours {
    /// By the map. We also answer any other node that sends to us.
    placed: BTreeSet<NodeId>,
    peers: BTreeMap<NodeId, Peer>,
}

#[derive(Debug, Default)]
struct Peer {
    last: Option<(Instant, Heartbeat)>,
    reading: Option<(Instant, Reading)>,
    witness: Witness,
    maps: Metronome,
}

impl Neighbours {
    pub fn follow_map(&mut self, turn: &Turn) {
        self.placed = turn.node.map.neighbours(turn.id());
        self.peers.retain(|&node, _| !turn.node.map.is_retired(node));
        for &node in &self.placed {
            self.peers.entry(node).or_default();
        }
    }

    pub fn witness(&mut self, peer: NodeId) -> &mut Witness {
        &mut self.peers.entry(peer).or_default().witness
    }

    pub fn hear(&mut self, from: NodeId, heartbeat: Heartbeat, turn: &Turn) {
        let now = turn.now.instant;
        let echo = heartbeat.echo.filter(|(ours, _)| *ours == turn.node.config.incarnation);
        let sent_after = echo.map(|(_, sent)| sent);
        let peer = self.peers.entry(from).or_default();
        peer.witness.hear(heartbeat.mark, sent_after, now);
        if peer.last.replace((now, heartbeat)).is_none_or(|(heard, _)| now - heard >= SILENCE) {
            peer.maps = Metronome::default();
        }
        // One that was long on its way would make the peer's clock seem slow.
        if sent_after.is_some_and(|sent| now - sent <= BLINK) {
            peer.reading = Some((now, Reading::new(heartbeat.wall, now)));
        }
    }

    pub fn beat(&mut self, mark: Mark, turn: &mut Turn) {
        let (now, map_version) = (turn.now.instant, turn.node.map.version);
        for (&node, peer) in &mut self.peers {
            let recent = peer.last.filter(|(heard, _)| now - *heard < SILENCE).map(|(_, it)| it);
            if recent.is_none() && !self.placed.contains(&node) {
                continue;
            }
            let heartbeat = Heartbeat {
                mark,
                sent: now,
                wall: turn.now.wall,
                echo: recent.map(|theirs| (theirs.mark.incarnation, theirs.sent)),
                map_version,
                testimony: peer.witness.testimony(),
            };
            turn.send(node, GroupId::Control, Body::Heartbeat(heartbeat));
            // A silent peer may be waiting to learn that we exist.
            let is_behind = recent.is_none_or(|theirs| theirs.map_version < map_version);
            let period = if recent.is_some() { MAP_PERIOD } else { SILENCE };
            if is_behind && map_version > 1 && peer.maps.is_due(now, period) {
                turn.send(node, GroupId::Control, Body::Map(Arc::clone(&turn.node.map)));
            }
        }
    }

    /// `None` while we have neighbours and have heard from none.
    pub fn clock(&self, turn: &Turn) -> Option<Clock> {
        let now = turn.now.instant;
        let theirs = self.peers.values().filter_map(|peer| peer.reading);
        let mut readings: Vec<_> =
            theirs.filter(|(taken, _)| now - *taken < SILENCE).map(|(_, it)| it).collect();
        if readings.is_empty() && !self.placed.is_empty() {
            return None;
        }
        readings.push(Reading::new(turn.now.wall, now));
        Some(Clock::agree(readings))
    }
}
