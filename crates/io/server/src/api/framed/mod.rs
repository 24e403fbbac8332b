//! Serves the framed pipelines of one shard, on that shard's own thread.
//!
//! Thousands of clients each send one call at a time, so a connection's state has left the CPU
//! cache by its next call. A connection therefore has no task and, normally, no buffer. Its calls
//! may be for any worker, and each worker gets its calls in one submission for each iteration. See
//! `journal/fronts.md` and `journal/cores.md`.
//!
//! - A connection's reads and writes in one iteration are bounded, so none can starve the others.
//! - Nothing here waits for a client, a worker or the disk.

mod connection;
mod map_queue;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kore_model::Instant;
use mio::event::Event;
use mio::{Interest, Token};
use slotmap::{Key, KeyData, SlotMap};
use tracing::debug;

use self::connection::ConnectionState;
use self::map_queue::MapQueue;
use super::Api;
use crate::os::clock;
use crate::shared::client_connection::{ClientConnection, ConnectionId};
use crate::shared::inbox::{Inbox, InboxMessage, Submission};
use crate::shared::network_delay::DelayQueue;
use crate::shared::responses::{PendingResponse, ResponseSink};

/// The size of one read: a few hundred small calls, or a millisecond or two of work.
const READ_BYTES: usize = 32 << 10;
/// The shortest time between scans for evicted connections, because a scan visits them all.
const SWEEP_PERIOD: Duration = Duration::from_millis(2);

/// The framed client connections of one shard.
pub struct FramedServer {
    api: Arc<Api>,
    inbox: &'static Inbox,
    /// While load is being rebalanced, the inbox to which idle connections move, and how many more.
    shedding: Option<(&'static Inbox, u32)>,
    connections: SlotMap<ConnectionId, ClientConnection>,
    /// The connections that can make progress without a further event from their sockets.
    ready: Vec<ConnectionId>,
    /// The calls that were read in this iteration, indexed by the worker that they are for.
    submissions: Vec<Vec<Submission>>,
    incoming: Box<[u8]>,
    outgoing: Vec<u8>,
    /// Responses that are held back to simulate a network's round trip.
    delayed: DelayQueue<(ConnectionId, PendingResponse)>,
    maps: MapQueue,
    /// The revision of the users against which the connections were last checked.
    checked_revision: u64,
    /// The node's count of evictions at the last scan, and the time of that scan.
    last_sweep: (u64, Instant),
}

impl FramedServer {
    pub fn new(api: Arc<Api>, inbox: &'static Inbox) -> Self {
        Self {
            submissions: api.node.inboxes.iter().map(|_| Vec::new()).collect(),
            delayed: DelayQueue::new(api.node.network_delay.round_trip),
            api,
            inbox,
            shedding: None,
            connections: SlotMap::with_key(),
            ready: Vec::new(),
            incoming: vec![0; READ_BYTES].into(),
            outgoing: Vec::new(),
            maps: MapQueue::default(),
            checked_revision: 0,
            last_sweep: Default::default(),
        }
    }

    /// Takes over a connection, which is new or comes from another shard.
    pub fn admit(&mut self, connection: ClientConnection) {
        if connection.is_evicted() || self.api.node.auth.is_revoked(&connection.principal) {
            return;
        }
        let id = self.connections.insert(connection);
        let (socket, token) = (self.connections[id].socket(), Token(id.data().as_ffi() as usize));
        let both_ways = Interest::READABLE | Interest::WRITABLE;
        let registered = self.inbox.poller.registry.register(socket, token, both_ways);
        self.update_state(id, registered);
    }

    /// Starts moving a number of connections to a less busy thread. `None` stops that.
    pub fn shed_to(&mut self, target: Option<(&'static Inbox, u32)>) {
        self.shedding = target;
    }

    /// Begins to load the event's connection, so that the cache misses of several overlap.
    pub fn prefetch_for(&self, event: &Event) {
        self.prefetch(connection_of(event));
    }

    pub fn on_event(&mut self, event: &Event) {
        let id = connection_of(event);
        if let Some(connection) = self.connections.get_mut(id) {
            connection.on_event(event);
            self.ready.push(id);
        }
    }

    pub fn has_more(&self) -> bool {
        !self.ready.is_empty() || !self.maps.is_empty()
    }

    /// When [`Self::send_responses`] next has a delayed response to send.
    pub fn next_due(&self) -> Option<std::time::Instant> {
        self.delayed.next_due()
    }

    /// Reads from each ready connection, and submits its calls to their workers. Returns how many
    /// connections it visited.
    pub fn take_calls(&mut self) -> usize {
        self.close_revoked();
        self.ready.sort_unstable();
        self.ready.dedup();
        let (count, now) = (self.ready.len(), clock::instant());
        self.close_evicted(now);
        for nth in 0..count {
            let Self { api, inbox, submissions, incoming, outgoing, .. } = self;
            let id = self.ready[nth];
            let Some(connection) = self.connections.get_mut(id) else { continue };
            let begin = |principal: &_, request, cost, unanswered| {
                let sink = ResponseSink::Framed(inbox, id);
                if let Some(submission) = api.begin(principal, request, cost, unanswered, now, sink)
                {
                    submissions[api.node.worker_of(submission.job.group()).0].push(submission);
                }
            };
            // The deadlines count from `now`, and so cover a pause after this.
            let served = connection.principal.check_connection();
            let served = served
                .and_then(|()| connection.write(std::iter::empty(), &api.node, outgoing, now));
            let served = served.and_then(|()| connection.read(incoming, now, begin));
            self.update_state(id, served);
        }
        self.ready.drain(..count);
        for (inbox, submissions) in self.api.node.inboxes.iter().zip(&mut self.submissions) {
            if !submissions.is_empty() {
                inbox.submit(submissions.drain(..));
            }
        }
        count
    }

    /// Sends the responses, grouped so that those of one connection leave in one write.
    pub fn send_responses(&mut self, responses: &mut Vec<(ConnectionId, PendingResponse)>) {
        self.delayed.exchange(responses);
        self.pace_maps(responses);
        responses.iter().for_each(|&(id, _)| self.prefetch(id));
        responses.sort_by_cached_key(|&(id, _)| id);
        let (mut responses, now) = (responses.drain(..).peekable(), clock::instant());
        while let Some(&(id, _)) = responses.peek() {
            let mut own = std::iter::from_fn(|| Some(responses.next_if(|(to, _)| *to == id)?.1));
            if let Some(connection) = self.connections.get_mut(id) {
                let written = connection.write(&mut own, &self.api.node, &mut self.outgoing, now);
                self.update_state(id, written);
                self.shed(id);
            }
            own.for_each(drop);
        }
    }

    fn pace_maps(&mut self, responses: &mut Vec<(ConnectionId, PendingResponse)>) {
        let view = &self.api.node.view;
        if responses.iter().any(|(_, it)| matches!(it, PendingResponse::Description { .. })) {
            self.maps.hold(responses, view.borrow_map().version);
        }
        if !self.maps.is_empty() {
            let is_open = |id| self.connections.get(id).is_some_and(|it| !it.is_closing);
            self.maps.release(responses, view.addresses.encode(view.map()).len(), is_open);
        }
    }

    fn prefetch(&self, id: ConnectionId) {
        if let Some(connection) = self.connections.get(id) {
            kore_model::prefetch(std::slice::from_ref(connection));
        }
    }

    /// Closes the connections whose tokens were revoked. Their calls would be refused in any case,
    /// but this frees their sockets and their users' quotas.
    fn close_revoked(&mut self) {
        let (node, revision) = (&self.api.node, self.api.node.security.revision());
        if std::mem::replace(&mut self.checked_revision, revision) != revision {
            self.connections.retain(|_, connection| !node.auth.is_revoked(&connection.principal));
        }
    }

    fn close_evicted(&mut self, now: Instant) {
        let evictions = self.api.memory.evictions();
        if evictions != self.last_sweep.0 && now - self.last_sweep.1 >= SWEEP_PERIOD {
            self.last_sweep = (evictions, now);
            self.connections.retain(|_, connection| !connection.is_evicted());
        }
    }

    /// Moves the connection to another shard, if one is owed and this one is idle. A connection
    /// that has just been answered is likely to call again, so moving it moves load.
    fn shed(&mut self, id: ConnectionId) {
        if let Some((to, left @ 1..)) = &mut self.shedding
            && let Some(connection) = self.connections.get_mut(id).filter(|it| it.is_idle())
            && self.inbox.poller.registry.deregister(connection.socket()).is_ok()
        {
            *left -= 1;
            to.post_message(InboxMessage::Client(
                self.connections.remove(id).expect("it is there"),
            ));
        }
    }

    /// After IO on a connection, lists it as ready or closes it, if its state calls for that.
    fn update_state(&mut self, id: ConnectionId, served: io::Result<()>) {
        let served = served.inspect_err(|error| debug!(%error, "lost a client's connection"));
        match served.map_or(ConnectionState::Closed, |()| self.connections[id].state()) {
            ConnectionState::Waiting => {}
            ConnectionState::Ready => self.ready.push(id),
            ConnectionState::Closed => drop(self.connections.remove(id)),
        }
    }
}

fn connection_of(event: &Event) -> ConnectionId {
    KeyData::from_ffi(event.token().0 as u64).into()
}
