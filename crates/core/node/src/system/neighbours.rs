//! Heartbeats between *neighbours*: nodes that share a group, or are next to each other on the
//! cluster map's ring. Unless the cluster is large, all its nodes are, so that a minority of the clocks
//! is outvoted everywhere.
//!
//! A heartbeat carries a WAL mark, a clock reading, the sender's speed and the version of its map.
//! It is sent only once its mark is synced, unless the node's disk filled before it had learned the time.
//!
//! A control group that has lost entries can leave a *rival* map on some node: another map of the
//! same version, which the digests in heartbeats show, or a later one that lacks a recovery's fence.
//! Heartbeats spread the rival's version to the control group's leader, which takes its own map
//! past it. So that map replaces the rival everywhere.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId};
use kore_time::{ClockReport, Heard, PeerClock};
use tracing::warn;

use super::map_log::MapLog;
use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::message::{MapDigest, NodeHeartbeat, SpeedReport};
use crate::record::WalMark;

/// A peer that has been silent for this long no longer counts in the vote on the time.
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// Status reports a peer that has been silent for this long. Heartbeats wait for the disk, so this
/// is as long as a sync may take.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A heartbeat that was longer in transit says too little about the peer's clock.
const TRANSIT_MAX: Duration = Duration::from_secs(1);
/// The shortest time between two maps sent to a peer whose map is older.
const MAP_PERIOD: Duration = Duration::from_millis(200);
/// While a neighbour is silent, the map goes to this many other members in each period.
const SPREAD_NODES: usize = 8;
const SPREAD_PERIOD: Duration = Duration::from_secs(1);

/// Sends this node's heartbeats, and keeps what those of its peers have said.
#[derive(Debug, Default)]
pub(super) struct Neighbours {
    /// Our neighbours by the map. We also answer any other node that takes us for its neighbour.
    placed: BTreeSet<NodeId>,
    /// Those of them whose clocks we wait for. One that is known to be down and holds no replica
    /// may never return.
    awaited: BTreeSet<NodeId>,
    peers: BTreeMap<NodeId, Peer>,
    /// The highest version of a rival map that we have heard of.
    rival_version: Option<u64>,
    spreads: Interval,
    /// The last member to which [`Self::spread_map`] sent the map.
    spread_to: Option<NodeId>,
    /// When a neighbour was first found silent, if one has been ever since.
    silent_since: Option<Instant>,
    /// When we first had neighbours to hear from.
    placed_since: Option<Instant>,
}

#[derive(Debug, Default)]
struct Peer {
    /// Its last heartbeat, and when that arrived.
    last: Option<(Instant, NodeHeartbeat)>,
    /// When we sent the latest heartbeat that it has echoed, or got its latest answer to a ping.
    answered: Option<Instant>,
    /// Its clocks, and when we last read them.
    clocks: Option<(Instant, PeerClock)>,
    maps: Interval,
    /// The version that it had when we first sent it changes to that version, and when that was.
    behind: Option<(u64, Instant)>,
}

impl Peer {
    fn recent_heartbeat(&self, now: Instant) -> Option<NodeHeartbeat> {
        self.last.filter(|(heard, _)| now - *heard < PEER_TIMEOUT).map(|(_, it)| it)
    }
}

impl NodeHeartbeat {
    /// A time by our clock after which the heartbeat was sent, if its sender had heard this
    /// incarnation.
    pub(super) fn sent_after(&self, cx: &Context) -> Option<Instant> {
        self.echo.filter(|(ours, _)| *ours == cx.state.config.incarnation).map(|(_, sent)| sent)
    }

    /// The time that our heartbeat and this answer to it spent in transit.
    pub(super) fn round_trip(&self, cx: &Context) -> Option<Duration> {
        let since_ours = cx.now.instant - self.sent_after(cx)?;
        Some(since_ours.saturating_sub(self.waited()))
    }

    /// How long its sender had had our heartbeat.
    fn waited(&self) -> Duration {
        Duration::from_micros(self.echo_age.into())
    }
}

impl Neighbours {
    pub fn follow_map(&mut self, cx: &Context) {
        let map = &cx.state.map;
        self.placed = map.neighbours(cx.id());
        if !map.is_large() && !cx.state.config.has_few_neighbours {
            self.placed.extend(map.nodes().map(|(node, _)| node).filter(|&node| node != cx.id()));
        }
        self.placed_since.get_or_insert(cx.now.instant);
        let holds_any = |node| map.groups().any(|(_, placement)| placement.is_held_by(node));
        let is_awaited = |&node: &NodeId| !map.is_silent(node) || holds_any(node);
        self.awaited = self.placed.iter().copied().filter(is_awaited).collect();
        self.peers.retain(|&node, _| !cx.state.map.is_retired(node));
        for &node in &self.placed {
            self.peers.entry(node).or_default();
        }
    }

    pub fn is_placed(&self, peer: NodeId) -> bool {
        self.placed.contains(&peer)
    }

    /// The neighbours from which no heartbeat has come within [`STATUS_TIMEOUT`].
    pub fn silent(&self, now: Instant) -> Vec<NodeId> {
        let last = |node| self.peers.get(node).and_then(|peer| peer.last);
        let is_heard = |node| last(node).is_some_and(|(heard, _)| now - heard <= STATUS_TIMEOUT);
        self.placed.iter().filter(|&node| !is_heard(node)).copied().collect()
    }

    /// Whether heartbeats pass both ways with no neighbour. Each node dials to send its own. So this
    /// holds if our port is blocked, or our own dials fail, though the shards' connections that the
    /// other side dialled still work.
    pub fn is_unreachable(&self, now: Instant) -> bool {
        self.is_unanswered_for(STATUS_TIMEOUT, now)
    }

    /// Pings the neighbours before we take ourselves for unreachable. Call it every Raft tick.
    pub fn ping_if_unanswered(&self, cx: &mut Context) {
        if self.is_unanswered_for(STATUS_TIMEOUT / 2, cx.now.instant) {
            self.placed.iter().for_each(|&node| cx.send(node, GroupId::Control, PeerMessage::Ping));
        }
    }

    fn is_unanswered_for(&self, span: Duration, now: Instant) -> bool {
        let answered = self.placed.iter().filter_map(|node| self.peers.get(node)?.answered);
        let since = answered.max().max(self.placed_since);
        !self.placed.is_empty() && since.is_some_and(|since| now - since > span)
    }

    /// A peer whose disk is full sends no heartbeats, but its answer to a ping has passed both ways too.
    pub fn note_pong(&mut self, from: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&from) {
            peer.answered = Some(now);
        }
    }

    /// Whether a peer that is past probation has a map no newer than this version.
    pub fn confirms_map(&self, version: u64) -> bool {
        let mut heard = self.peers.values().filter_map(|peer| peer.last);
        heard.any(|(_, it)| it.mark.proven && it.map_version <= version)
    }

    /// Whether a recent heartbeat has shown a newer map than ours. A rival does not count, because we may
    /// never take it.
    pub fn has_newer_map(&self, cx: &Context) -> bool {
        let mut heard = self.peers.values().filter_map(|it| it.recent_heartbeat(cx.now.instant));
        heard.any(|it| it.map_version > cx.state.map.version.max(self.rival_version.unwrap_or(0)))
    }

    /// Compares a peer's map with ours, whose digest is `ours`.
    pub fn compare_maps(&mut self, heartbeat: &NodeHeartbeat, ours: MapDigest, cx: &Context) {
        let differs = heartbeat.map_version == cx.state.map.version && heartbeat.map_digest != ours;
        if let Some(rival) = heartbeat.rival_version.max(differs.then_some(heartbeat.map_version)) {
            self.note_rival(rival);
        }
    }

    pub fn note_rival(&mut self, version: u64) {
        if self.rival_version < Some(version) {
            warn!("a node has a map of version {version} from changes that the control group lost");
            self.rival_version = Some(version);
        }
    }

    pub fn rival_version(&self) -> Option<u64> {
        self.rival_version
    }

    pub fn hear(&mut self, from: NodeId, heartbeat: NodeHeartbeat, cx: &Context) {
        let (now, sent_after) = (cx.now.instant, heartbeat.sent_after(cx));
        let peer = self.peers.entry(from).or_default();
        peer.answered = peer.answered.max(sent_after);
        if peer.last.replace((now, heartbeat)).is_none_or(|(heard, _)| now - heard >= PEER_TIMEOUT)
        {
            peer.maps = Interval::default();
        }
        if let Some(after) = sent_after.filter(|&after| now - after <= TRANSIT_MAX) {
            peer.clocks = Some((now, heartbeat.clocks.read(after, heartbeat.waited(), now)));
        }
    }

    /// Sends each peer a heartbeat with `mark`, which must be synced or claim nothing.
    pub fn send_heartbeats(
        &mut self,
        mark: WalMark,
        clocks: ClockReport,
        speed: SpeedReport,
        map_digest: MapDigest,
        cx: &mut Context,
    ) {
        let (now, map_version) = (cx.now.instant, cx.state.map.version);
        for (&node, peer) in &self.peers {
            let (recent, is_placed) = (peer.recent_heartbeat(now), self.placed.contains(&node));
            if !is_placed && !recent.is_some_and(|theirs| theirs.is_placed) {
                continue;
            }
            let heartbeat = NodeHeartbeat {
                mark,
                sent: now,
                clocks,
                echo: recent.map(|theirs| (theirs.mark.incarnation, theirs.sent)),
                echo_age: peer.last.map_or(0, |(heard, _)| (now - heard).as_micros() as u32),
                map_version,
                speed,
                is_placed,
                map_digest,
                rival_version: self.rival_version.filter(|&rival| rival >= map_version),
            };
            cx.send(node, GroupId::Control, PeerMessage::Heartbeat(heartbeat.into()));
        }
    }

    /// Brings the peers whose maps are older up to date. A silent neighbour is sent the whole map,
    /// because it may not know that we exist. So is a peer on which changes have had no effect.
    pub fn send_maps(&mut self, log: &MapLog, cx: &mut Context) {
        let (now, map) = (cx.now.instant, Arc::clone(&cx.state.map));
        for (&node, peer) in self.peers.iter_mut().filter(|_| map.version > 1) {
            let update = match peer.recent_heartbeat(now).map(|it| it.map_version) {
                Some(theirs) if theirs < map.version && peer.maps.is_due(now, MAP_PERIOD) => {
                    peer.behind.take_if(|(version, _)| *version != theirs);
                    let (_, since) = *peer.behind.get_or_insert((theirs, now));
                    if now - since < PEER_TIMEOUT {
                        log.update_from(theirs, &map)
                    } else {
                        peer.behind = None;
                        PeerMessage::Map(Arc::clone(&map))
                    }
                }
                None if self.placed.contains(&node) && peer.maps.is_due(now, PEER_TIMEOUT) => {
                    PeerMessage::Map(Arc::clone(&map))
                }
                _ => continue,
            };
            cx.send(node, GroupId::Control, update);
        }
    }

    /// Sends the map to members that are not neighbours, in turn, for as long as some neighbour is
    /// silent. The nodes that run may then be in parts that have no neighbour in common, and a
    /// recovery must not go on from the older map of one part.
    pub fn spread_map(&mut self, cx: &mut Context) {
        let (now, map) = (cx.now.instant, Arc::clone(&cx.state.map));
        // A large cluster nearly always has some node down, which its control group has recorded.
        let is_news = |&node: &NodeId| !map.is_large() || !map.is_silent(node);
        let is_split = map.version > 1 && self.silent(now).iter().any(is_news);
        self.silent_since = self.silent_since.or(Some(now)).filter(|_| is_split);
        if self.silent_since.is_none_or(|since| now - since < SPREAD_PERIOD)
            || !self.spreads.is_due(now, SPREAD_PERIOD)
        {
            return;
        }
        let last = self.spread_to.unwrap_or(cx.id());
        let others = map.nodes().map(|(node, _)| node);
        let mut others: Vec<_> =
            others.filter(|it| *it != cx.id() && !self.is_placed(*it)).collect();
        others.sort_by_key(|&node| (!map.control.is_held_by(node), node <= last, node));
        for node in others.into_iter().take(SPREAD_NODES) {
            self.spread_to = Some(node);
            cx.send(node, GroupId::Control, PeerMessage::Map(Arc::clone(&map)));
        }
    }

    /// The recent readings of our neighbours' clocks. It is `None` while we wait for some and
    /// have heard from none.
    pub fn clocks(&self, cx: &Context) -> Option<Heard> {
        let now = cx.now.instant;
        let all = self.peers.values().filter_map(|peer| peer.clocks);
        let peers: Vec<_> =
            all.filter(|(read, _)| now - *read < PEER_TIMEOUT).map(|it| it.1).collect();
        let (voters, nodes) = (self.awaited.len() + 1, cx.state.map.nodes().count());
        let wall = (cx.now.wall, cx.now.is_synchronised);
        (!peers.is_empty() || voters == 1).then_some(Heard { now, wall, peers, voters, nodes })
    }
}
