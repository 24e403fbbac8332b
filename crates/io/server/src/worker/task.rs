//! A worker with its sockets, as a task that any thread can run, and pass to another between
//! iterations.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_node::{Input, Now};
use mio::Events;

use super::balancer::Balancer;
use super::driver::WorkerDriver;
use super::outgoing::OutputBuffers;
use crate::api::{Api, FramedServer};
use crate::os::clock;
use crate::peer::{PeerInbound, Peers};
use crate::shared::client_connection::ConnectionId;
use crate::shared::inbox::{Inbox, InboxBatch, InboxMessage};
use crate::shared::pacing::IterationStats;
use crate::shared::responses::PendingResponse;

const EVENTS_PER_ITERATION: usize = 256;

/// One worker, and the connections of clients and peers that it serves.
pub struct WorkerTask {
    pub inbox: &'static Inbox,
    /// The thread time that it has used since the last report to the pool.
    pub time_spent: Duration,
    /// Whether its epoll instance may have events.
    pub is_readable: bool,
    /// It has had an input that an idle node would not.
    pub was_active: bool,
    /// Its last iteration did not end the round, so it must run again even with no input.
    pub is_mid_round: bool,
    driver: WorkerDriver,
    framed: FramedServer,
    inbound: PeerInbound,
    balancer: Balancer,
    events: Events,
    batch: InboxBatch,
    responses: Vec<(ConnectionId, PendingResponse)>,
}

impl WorkerTask {
    pub fn start(
        mut driver: WorkerDriver,
        inbox: &'static Inbox,
        peers: &Arc<Peers>,
        api: Arc<Api>,
    ) -> Box<Self> {
        driver.step(clock::now(), Input::Start);
        Box::new(Self {
            inbox,
            time_spent: Duration::ZERO,
            is_readable: true,
            was_active: true,
            is_mid_round: false,
            driver,
            framed: FramedServer::new(api, inbox),
            inbound: PeerInbound::new(peers.clone(), inbox),
            balancer: Balancer::new(inbox, peers.node.shards()),
            events: Events::with_capacity(EVENTS_PER_ITERATION),
            batch: InboxBatch::default(),
            responses: Vec::new(),
        })
    }

    pub fn can_read(&self) -> bool {
        self.is_readable || self.framed.has_more() || self.inbound.has_more()
    }

    /// When it must next run for a delayed message or response, even with no other event.
    pub fn next_due(&self) -> Option<Instant> {
        self.framed.next_due().into_iter().chain(self.inbound.next_due()).min()
    }

    /// Reads the sockets, and posts each request or envelope to its worker. Returns how many client
    /// connections it visited.
    pub fn read(&mut self) -> usize {
        if self.is_readable {
            self.inbox.poll(&mut self.events);
            for event in self.events.iter().filter(|event| !self.inbound.on_event(event)) {
                self.framed.on_event(event);
            }
            self.is_readable = self.events.iter().count() == EVENTS_PER_ITERATION;
        }
        self.inbound.read();
        self.framed.take_calls()
    }

    /// Gives the worker everything in its inbox. Returns the time at which it did, and how many
    /// inputs there were.
    pub fn process_inbox(&mut self, out: &mut OutputBuffers) -> (Now, usize) {
        let Self { driver, batch, .. } = self;
        self.inbox.take(batch);
        // Read the clock after taking the messages, so that no input seems to arrive before it was
        // sent.
        let now = clock::now();
        let (mut inputs, mut envelopes) = (batch.messages.len(), &batch.envelopes[..]);
        for messages in batch.messages.drain(..) {
            // Envelopes do not count as activity, as most are heartbeats. The rest lead to a write,
            // whose `Written` counts. An idle node's log grows too, by its marks.
            self.was_active |=
                matches!(messages, InboxMessage::Input(_) | InboxMessage::Job { .. })
                    && !matches!(messages, InboxMessage::Input(Input::LogGrew { .. }));
            match messages {
                InboxMessage::Input(input) | InboxMessage::Routine(input) => {
                    driver.step(now, input)
                }
                InboxMessage::Job { job, queued, deadline, reply_to } => {
                    let caller = driver.register_job(reply_to, &job, queued);
                    driver.step(now, Input::Job { caller, job, deadline });
                }
                InboxMessage::Reply(caller, response) => driver.reply(caller, response, out),
                InboxMessage::Status(to) => {
                    driver.request_status(now, to, |caller| Input::Status { caller })
                }
                InboxMessage::ListUnsettled(rebuilt, to) => {
                    driver
                        .request_status(now, to, |caller| Input::ListUnsettled { caller, rebuilt })
                }
                InboxMessage::Envelopes { from, len } => {
                    let theirs = envelopes.split_off(..len).expect("they were posted together");
                    inputs += driver.step_envelopes(now, from, theirs);
                }
                InboxMessage::Client(connection) => self.framed.admit(connection),
                InboxMessage::Peer(connection) => self.inbound.admit(connection),
            }
        }
        assert!(envelopes.is_empty(), "every envelope belongs to a message");
        (now, inputs)
    }

    /// Ticks the worker and rebalances. `stats` are those of the thread, which runs `tasks`
    /// workers.
    pub fn tick(&mut self, now: Now, stats: &IterationStats, tasks: usize) {
        self.driver.step(now, Input::Tick);
        let rebalance = self.balancer.evaluate(stats, tasks);
        self.framed.shed_to(rebalance.connections);
        if let Some((target, _)) = rebalance.connections {
            self.inbound.shed_to(target);
        }
        if let Some(migrate) = rebalance.partition {
            self.driver.step(now, migrate);
        }
    }

    pub fn finish(&mut self, now: Now, ends_round: bool, out: &mut OutputBuffers) {
        self.driver.finish(now, ends_round, out);
        self.is_mid_round = !ends_round;
    }

    /// Writes the responses that wait for this worker's clients.
    pub fn send_responses(&mut self) {
        self.inbox.take_responses(&mut self.responses);
        self.framed.send_responses(&mut self.responses);
    }
}
