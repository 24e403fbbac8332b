//! Gathers one thread's envelopes during an iteration, and then hands them to their connections.

use std::collections::HashMap;
use std::sync::Arc;

use kore_model::NodeId;
use kore_node::{Envelope, WorkerId};
use tokio::runtime::Handle;

use super::channel::Channel;
use super::system::SystemConnection;
use super::{BACKLOG_BYTES_MAX, BUFFER_BYTES_KEPT, Peers};
use crate::metrics;
use crate::shared::peer_connection::PeerLane;
use crate::shared::peer_frames;

/// Shards' envelopes for one connection are dropped beyond this many bytes in one iteration,
/// because small reads can ask for gigabytes.
const ITERATION_BYTES_MAX: usize = 4 * BACKLOG_BYTES_MAX;

/// One thread's buffers of envelopes for other nodes.
pub struct PeerOutbox {
    peers: Arc<Peers>,
    runtime: Handle,
    /// The lane that this thread writes to. `None` for the system worker.
    lane: Option<PeerLane>,
    /// Indexes of `routes`, by peer and lane.
    route_index: HashMap<(NodeId, Option<PeerLane>), usize>,
    routes: Vec<Route>,
    /// The routes for which this iteration has envelopes.
    filled: Vec<usize>,
}

/// This iteration's frames for one connection.
struct Route {
    frames: Vec<u8>,
    connection: Connection,
}

enum Connection {
    System(Arc<SystemConnection>),
    Shared(Arc<Channel>),
}

impl PeerOutbox {
    pub fn new(peers: Arc<Peers>, worker: WorkerId, runtime: Handle) -> Self {
        let lane = (worker != WorkerId::SYSTEM).then(|| PeerLane::of(worker, &peers.node));
        Self {
            peers,
            runtime,
            lane,
            route_index: HashMap::new(),
            routes: Vec::new(),
            filled: Vec::new(),
        }
    }

    pub fn put(&mut self, peer: NodeId, envelope: &Envelope) {
        let is_bulk = envelope.snapshot_chunk_end().is_some();
        let lane = self.lane.map(|usual| if is_bulk { PeerLane::Bulk } else { usual });
        let lane = lane.or_else(|| self.broadcast_lane(peer, envelope));
        let index = *self.route_index.entry((peer, lane)).or_insert_with(|| {
            let connection = match lane {
                None => Connection::System(SystemConnection::new(&self.peers, peer)),
                Some(lane) => Connection::Shared(self.peers.channels.get(peer, lane)),
            };
            self.routes.push(Route { frames: Vec::new(), connection });
            self.routes.len() - 1
        });
        let frames = &mut self.routes[index].frames;
        if frames.is_empty() {
            self.filled.push(index);
        }
        if envelope.is_heartbeat() {
            self.peers.rollback.put_stamp(peer, frames);
        }
        if lane.is_none() || frames.len() < ITERATION_BYTES_MAX {
            metrics::local(|it| it.peer_messages_sent.add(1));
            peer_frames::put(frames, |out| envelope.encode(out));
        }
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
        for index in self.filled.drain(..) {
            let Route { frames, connection } = &mut self.routes[index];
            metrics::sent(metrics::SocketKind::Peer, frames.len());
            match connection {
                Connection::System(connection) => connection.send(frames, &self.runtime),
                Connection::Shared(channel) => channel.send(frames, &self.peers, &self.runtime),
            }
            frames.clear();
            frames.shrink_to(BUFFER_BYTES_KEPT);
        }
    }
}
