//! Gathers one thread's envelopes during an iteration, and then hands them to their connections.

use std::collections::HashMap;
use std::sync::Arc;

use kore_model::{Instant, NodeId};
use kore_node::{Envelope, WorkerId};
use tokio::runtime::Handle;

use super::channel::{Channel, Linger};
use super::coalescing::{LOAD_WINDOW, UrgencyCounts};
use super::system::SystemConnection;
use super::{BACKLOG_BYTES_MAX, BUFFER_BYTES_KEPT, Peers};
use crate::metrics;
use crate::os::clock::{self, TIMER_SLACK};
use crate::shared::peer_connection::PeerLane;
use crate::shared::peer_frames;

/// Shards' envelopes for one connection are dropped beyond this many bytes in one iteration,
/// because small reads can ask for gigabytes.
const ITERATION_BYTES_MAX: usize = 4 * BACKLOG_BYTES_MAX;

/// One thread's buffers of envelopes for other nodes.
pub struct PeerOutbox {
    peers: Arc<Peers>,
    runtime: Handle,
    /// The worker that the thread started with.
    worker: WorkerId,
    /// The lane that this thread writes to. `None` for the system worker.
    lane: Option<PeerLane>,
    /// Indexes of `routes`, by peer and lane.
    route_index: HashMap<(NodeId, Option<PeerLane>), usize>,
    routes: Vec<Route>,
    /// The routes for which this iteration has envelopes.
    filled: Vec<usize>,
    /// The channels in which this thread's envelopes are lingering.
    lingering: Vec<(Arc<Channel>, Linger)>,
    /// The node's [`SendLoad`](super::coalescing::SendLoad) as of `load_updated`.
    load: f64,
    load_updated: Instant,
    urgent_since_update: u64,
}

/// This iteration's frames for one connection.
struct Route {
    frames: Vec<u8>,
    urgencies: UrgencyCounts,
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
            worker,
            lane,
            route_index: HashMap::new(),
            routes: Vec::new(),
            filled: Vec::new(),
            lingering: Vec::new(),
            load: 0.0,
            load_updated: Instant::default(),
            urgent_since_update: 0,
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
            self.routes.push(Route {
                frames: Vec::new(),
                urgencies: UrgencyCounts::default(),
                connection,
            });
            self.routes.len() - 1
        });
        let Route { frames, urgencies, .. } = &mut self.routes[index];
        if frames.is_empty() {
            self.filled.push(index);
        }
        if envelope.is_heartbeat() {
            self.peers.rollback.put_stamp(peer, frames);
        }
        if lane.is_none() || frames.len() < ITERATION_BYTES_MAX {
            metrics::local(|it| it.peer_messages_sent.add(1));
            urgencies.add(envelope.urgency());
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

    /// Sends what is due, from this iteration and from earlier ones. It never blocks.
    pub fn send(&mut self) {
        if self.filled.is_empty() && self.lingering.is_empty() {
            return;
        }
        let now = clock::instant();
        if now - self.load_updated >= LOAD_WINDOW {
            let envelopes = std::mem::take(&mut self.urgent_since_update);
            (self.load, self.load_updated) =
                (self.peers.channels.load.lock().count(envelopes, now), now);
            self.lane = self.lane.map(|_| PeerLane::of(self.worker, &self.peers.node));
        }
        for index in self.filled.drain(..) {
            let Route { frames, urgencies, connection } = &mut self.routes[index];
            let urgencies = std::mem::take(urgencies);
            metrics::sent(metrics::SocketKind::Peer, frames.len());
            match connection {
                Connection::System(connection) => connection.send(frames, &self.runtime),
                Connection::Shared(channel) => {
                    self.urgent_since_update += u64::from(urgencies.urgent);
                    let linger =
                        channel.send(frames, urgencies, self.load, &self.peers, &self.runtime);
                    self.lingering.retain(|(other, _)| !Arc::ptr_eq(other, channel));
                    self.lingering.extend(linger.map(|linger| (channel.clone(), linger)));
                }
            }
            frames.clear();
            frames.shrink_to(BUFFER_BYTES_KEPT);
        }
        self.lingering.retain(|(channel, linger)| {
            let (is_lingering, is_due) =
                (channel.is_lingering(*linger), linger.due <= now + TIMER_SLACK);
            if is_lingering && is_due {
                channel.send_due(&self.peers);
            }
            is_lingering && !is_due
        });
    }

    /// When [`Self::send`] must be called again.
    pub fn next_due(&self) -> Option<std::time::Instant> {
        self.lingering.iter().map(|(_, linger)| linger.due).min().map(clock::to_std)
    }
}
