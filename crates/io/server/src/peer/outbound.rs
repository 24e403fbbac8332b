//! Gathers one thread's envelopes during an iteration, and then hands them to their connections.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::mem::{replace, take};
use std::sync::Arc;

use kore_model::{Instant, NodeId};
use kore_node::{Envelope, EnvelopeRun, WorkerId};
use tokio::runtime::Handle;

use super::channel::Channel;
use super::lane::ShardLanes;
use super::system::SystemConnection;
use super::{BACKLOG_BYTES_MAX, BUFFER_BYTES_KEPT, Peers};
use crate::metrics;
use crate::os::clock;
use crate::shared::peer_connection::PeerLane;
use crate::shared::peer_frames;

/// Shards' envelopes for one connection are dropped beyond this many bytes in one iteration,
/// because small reads can ask for gigabytes.
const ITERATION_BYTES_MAX: usize = 4 * BACKLOG_BYTES_MAX;

/// One thread's buffers of envelopes for other nodes.
pub struct PeerOutbox {
    peers: Arc<Peers>,
    runtime: Handle,
    worker: WorkerId,
    /// `None` for the system worker.
    lanes: Option<ShardLanes>,
    /// Indexes of `routes`, by peer and lane.
    route_index: HashMap<(NodeId, Option<PeerLane>), usize>,
    routes: Vec<Route>,
    /// The routes for which this iteration has envelopes.
    filled: Vec<usize>,
    /// The routes whose channels hold envelopes back, by when those are due.
    held: BinaryHeap<Reverse<(Instant, usize)>>,
}

/// This iteration's frames for one connection.
struct Route {
    frames: Vec<u8>,
    /// Whether a client may be waiting for any of them.
    is_awaited: bool,
    /// Its latest entry in [`PeerOutbox::held`].
    held_until: Instant,
    connection: Connection,
}

enum Connection {
    System(Arc<SystemConnection>),
    Shared(Arc<Channel>),
}

impl PeerOutbox {
    pub fn new(peers: Arc<Peers>, worker: WorkerId, runtime: Handle) -> Self {
        let lanes = (worker != WorkerId::SYSTEM).then(|| ShardLanes::of(worker, &peers.node));
        Self {
            peers,
            runtime,
            worker,
            lanes,
            route_index: HashMap::new(),
            routes: Vec::new(),
            filled: Vec::new(),
            held: BinaryHeap::new(),
        }
    }

    pub fn put(&mut self, peer: NodeId, envelope: &Envelope) {
        let lane = self.lanes.map(|lanes| lanes.for_envelope(envelope));
        let lane = lane.or_else(|| self.broadcast_lane(peer, envelope));
        let index = self.route(peer, lane, envelope.is_unawaited());
        let frames = &mut self.routes[index].frames;
        if let Some(round_trip) = envelope.heartbeat_round_trip() {
            self.peers.channels.review_budget(round_trip, &self.peers.node.load);
            self.peers.rollback.put_stamp(peer, frames);
        }
        if lane.is_none() || frames.len() < ITERATION_BYTES_MAX {
            metrics::local(|it| it.peer_messages_sent.add(1));
            peer_frames::put(frames, |out| envelope.encode(out));
        }
    }

    pub fn put_run(&mut self, peer: NodeId, run: &EnvelopeRun) {
        let ShardLanes { shared, replicas } = self.lanes.expect("only shards make runs");
        metrics::local(|it| it.peer_messages_sent.add(run.count() as u64));
        if shared == replicas {
            return self.put_frame(peer, shared, run, |out| out.extend_from_slice(run.bytes()));
        }
        for lane in [shared, replicas] {
            let takes_lane =
                |it: &&[u8]| Envelope::is_encoded_between_replicas(it) == (lane == replicas);
            let mut envelopes = run.encoded().map(|(_, it)| it).filter(takes_lane).peekable();
            if envelopes.peek().is_some() {
                self.put_frame(peer, lane, run, |out| {
                    envelopes.for_each(|it| out.extend_from_slice(it))
                });
            }
        }
    }

    fn put_frame(
        &mut self,
        peer: NodeId,
        lane: PeerLane,
        run: &EnvelopeRun,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let index = self.route(peer, Some(lane), run.is_unawaited());
        let frames = &mut self.routes[index].frames;
        if frames.len() < ITERATION_BYTES_MAX {
            peer_frames::put(frames, write);
        }
    }

    /// The index of the route, for a caller that is about to add to its frames.
    fn route(&mut self, peer: NodeId, lane: Option<PeerLane>, is_unawaited: bool) -> usize {
        let index = *self.route_index.entry((peer, lane)).or_insert_with(|| {
            let connection = match lane {
                None => Connection::System(SystemConnection::new(&self.peers, peer)),
                Some(lane) => Connection::Shared(self.peers.channels.get(peer, lane)),
            };
            self.routes.push(Route {
                frames: Vec::new(),
                is_awaited: false,
                held_until: Instant(0),
                connection,
            });
            self.routes.len() - 1
        });
        let Route { frames, is_awaited, .. } = &mut self.routes[index];
        *is_awaited |= !is_unawaited;
        if frames.is_empty() {
            self.filled.push(index);
        }
        index
    }

    /// In a large cluster, a system worker reaches nodes that are not its neighbours over the
    /// shards' connections. One of its own to each would have to be told of every flush.
    fn broadcast_lane(&self, peer: NodeId, envelope: &Envelope) -> Option<PeerLane> {
        let is_shared = envelope.is_broadcast()
            && !self.route_index.contains_key(&(peer, None))
            && self.peers.node.view.borrow_map().is_large();
        is_shared.then_some(PeerLane::Shared(0))
    }

    /// Makes one write to each connection that has envelopes. It never blocks.
    pub fn send(&mut self) {
        if let Some(lanes) = self.lanes.as_mut().filter(|_| !self.filled.is_empty()) {
            *lanes = ShardLanes::of(self.worker, &self.peers.node);
        }
        for index in self.filled.drain(..) {
            let Route { frames, is_awaited, held_until, connection } = &mut self.routes[index];
            metrics::sent(metrics::SocketKind::Peer, frames.len());
            match connection {
                Connection::System(connection) => connection.send(frames, &self.runtime),
                Connection::Shared(channel) => {
                    self.peers.node.network_delay.put_send_time(frames);
                    let due = channel.send(frames, take(is_awaited), &self.peers, &self.runtime);
                    let due = due.filter(|&due| replace(held_until, due) != due);
                    self.held.extend(due.map(|due| Reverse((due, index))));
                }
            }
            frames.clear();
            frames.shrink_to(BUFFER_BYTES_KEPT);
        }
        self.send_held();
    }

    /// When [`Self::send`] must next be called, even with no new envelope.
    pub fn next_due(&self) -> Option<std::time::Instant> {
        let &Reverse((due, _)) = self.held.peek()?;
        Some(std::time::Instant::now() + (due - clock::instant()))
    }

    fn send_held(&mut self) {
        while let Some(&Reverse((due, index))) = self.held.peek()
            && due <= clock::instant()
        {
            self.held.pop();
            if let Connection::Shared(channel) = &self.routes[index].connection {
                channel.send_held(&self.peers);
            }
        }
    }
}
