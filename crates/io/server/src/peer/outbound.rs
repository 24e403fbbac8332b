//! Gathers one thread's envelopes during a round, and then hands them to their connections.

use std::collections::HashMap;
use std::sync::Arc;

use kore_model::{Instant, NodeId};
use kore_node::{Envelope, WorkerId};
use tokio::runtime::Handle;

use super::channel::{Channel, Hold};
use super::coalescing::{Demand, LOAD_WINDOW};
use super::system::SystemConnection;
use super::{BACKLOG_BYTES_MAX, BUFFER_BYTES_KEPT, Peers};
use crate::metrics;
use crate::os::clock::{self, TIMER_SLACK};
use crate::shared::peer_connection::Lane;
use crate::shared::peer_frames;

/// A shard's envelopes beyond this in one round are dropped: small reads can ask for gigabytes.
const ROUND_BYTES_MAX: usize = 4 * BACKLOG_BYTES_MAX;

pub struct Outbox {
    peers: Arc<Peers>,
    runtime: Handle,
    /// The worker that the thread started with.
    worker: WorkerId,
    /// `None` for the system worker.
    lane: Option<Lane>,
    /// Indexes of `routes`, by peer and lane.
    known: HashMap<(NodeId, Option<Lane>), usize>,
    routes: Vec<Route>,
    /// The routes for which this round has envelopes.
    filled: Vec<usize>,
    /// The channels where envelopes of ours are waiting for company.
    held: Vec<(Arc<Channel>, Hold)>,
    /// The node's load, when it was last looked at, and our urgent envelopes since.
    load: f64,
    counted: Instant,
    uncounted: u64,
}

struct Route {
    frames: Vec<u8>,
    demand: Demand,
    connection: Connection,
}

enum Connection {
    System(Arc<SystemConnection>),
    Shared(Arc<Channel>),
}

impl Outbox {
    pub fn new(peers: Arc<Peers>, worker: WorkerId, runtime: Handle) -> Self {
        let lane = (worker != WorkerId::SYSTEM).then(|| Lane::of(worker, &peers.node));
        let (known, routes, filled, held, load, counted, uncounted) = Default::default();
        Self { peers, runtime, worker, lane, known, routes, filled, held, load, counted, uncounted }
    }

    pub fn put(&mut self, peer: NodeId, envelope: &Envelope) {
        let is_bulk = envelope.snapshot_chunk_end().is_some();
        let lane = self.lane.map(|usual| if is_bulk { Lane::Bulk } else { usual });
        let index = *self.known.entry((peer, lane)).or_insert_with(|| {
            let connection = match lane {
                None => Connection::System(SystemConnection::new(&self.peers, peer)),
                Some(lane) => Connection::Shared(self.peers.channels.get(peer, lane)),
            };
            self.routes.push(Route { frames: Vec::new(), demand: Demand::default(), connection });
            self.routes.len() - 1
        });
        let Route { frames, demand, .. } = &mut self.routes[index];
        if frames.is_empty() {
            self.filled.push(index);
        }
        if lane.is_none() || frames.len() < ROUND_BYTES_MAX {
            metrics::local(|it| it.peer_messages_sent.add(1));
            demand.add(envelope.urgency());
            peer_frames::put(frames, |out| envelope.encode(out));
        }
    }

    /// Sends what is due, of this round and of earlier ones. Never blocks.
    pub fn send(&mut self) {
        if self.filled.is_empty() && self.held.is_empty() {
            return;
        }
        let now = clock::instant();
        if now - self.counted >= LOAD_WINDOW {
            let envelopes = std::mem::take(&mut self.uncounted);
            (self.load, self.counted) =
                (self.peers.channels.load.lock().count(envelopes, now), now);
            self.lane = self.lane.map(|_| Lane::of(self.worker, &self.peers.node));
        }
        for index in self.filled.drain(..) {
            let Route { frames, demand, connection } = &mut self.routes[index];
            let demand = std::mem::take(demand);
            metrics::sent(metrics::Link::Peer, frames.len());
            match connection {
                Connection::System(connection) => connection.send(frames, &self.runtime),
                Connection::Shared(channel) => {
                    self.uncounted += u64::from(demand.urgent);
                    let hold = channel.send(frames, demand, self.load, &self.peers, &self.runtime);
                    self.held.retain(|(other, _)| !Arc::ptr_eq(other, channel));
                    self.held.extend(hold.map(|hold| (channel.clone(), hold)));
                }
            }
            frames.clear();
            frames.shrink_to(BUFFER_BYTES_KEPT);
        }
        self.held.retain(|(channel, hold)| {
            let (is_holding, is_due) = (channel.is_holding(*hold), hold.due <= now + TIMER_SLACK);
            if is_holding && is_due {
                channel.send_due(&self.peers);
            }
            is_holding && !is_due
        });
    }

    /// When [`Self::send`] must be called again.
    pub fn next_due(&self) -> Option<std::time::Instant> {
        self.held.iter().map(|(_, hold)| hold.due).min().map(clock::to_std)
    }
}
