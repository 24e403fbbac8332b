//! One iteration of a worker: it reads its sockets, takes its inbox, writes to its peers and the
//! log, and responds to its clients.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_node::{Input, Now, WorkerId};
use mio::Events;
use tracing::warn;

use super::balancer::Balancer;
use super::driver::WorkerDriver;
use super::outgoing::OutputBuffers;
use crate::api::{Api, FramedServer};
use crate::metrics;
use crate::os::clock;
use crate::peer::{PeerInbound, Peers};
use crate::shared::client_connection::ConnectionId;
use crate::shared::inbox::{Inbox, InboxBatch, InboxMessage};
use crate::shared::pacing;
use crate::shared::responses::PendingResponse;

/// A longer iteration is logged. Clients notice such a delay, and it is well on the way to an
/// election.
const SLOW_ITERATION: Duration = Duration::from_millis(200);

/// One worker, and the connections of clients and peers that it serves.
pub struct WorkerTask {
    pub inbox: &'static Inbox,
    shards: &'static [Inbox],
    round_began: Instant,
    is_mid_round: bool,
    driver: WorkerDriver,
    framed: FramedServer,
    inbound: PeerInbound,
    balancer: Balancer,
    out: OutputBuffers,
    batch: InboxBatch,
    responses: Vec<(ConnectionId, PendingResponse)>,
}

impl WorkerTask {
    pub fn start(
        mut driver: WorkerDriver,
        out: OutputBuffers,
        inbox: &'static Inbox,
        peers: &Arc<Peers>,
        api: Arc<Api>,
    ) -> Self {
        driver.step(clock::now(), Input::Start);
        Self {
            inbox,
            shards: peers.node.shards(),
            round_began: Instant::now(),
            is_mid_round: false,
            driver,
            framed: FramedServer::new(api, inbox),
            inbound: PeerInbound::new(peers.clone(), inbox),
            balancer: Balancer::new(inbox, peers.node.shards()),
            out,
            batch: InboxBatch::default(),
            responses: Vec::new(),
        }
    }

    /// Whether its sockets have more to give without a further event.
    pub fn can_read(&self) -> bool {
        self.framed.has_more() || self.inbound.has_more()
    }

    /// When it must next run for a delayed message or response, even with no other event.
    pub fn next_due(&self) -> Option<Instant> {
        self.framed.next_due().into_iter().chain(self.inbound.next_due()).min()
    }

    /// Whether its last iteration did not end the round, so that it must run again even with no input.
    pub fn is_mid_round(&self) -> bool {
        self.is_mid_round
    }

    pub fn on_events(&mut self, events: &Events) {
        for event in events.iter().filter(|event| !self.inbound.on_event(event)) {
            self.framed.on_event(event);
        }
    }

    pub fn iterate(&mut self, began: Instant, is_tick: bool) {
        // Peers are read last, because an update passes through their sockets far more often than
        // through a client's, and so their messages should be the freshest.
        let mut inputs = self.framed.take_calls();
        self.inbound.read();
        // If a whole period has brought nothing, waiting longer is unlikely to.
        let ends_round = self.inbox.worker == WorkerId::SYSTEM
            || began - self.round_began >= pacing::round()
            || !self.inbox.has_messages();
        if ends_round {
            self.round_began = began;
        }
        if is_tick || self.is_mid_round || self.inbox.has_messages() {
            let (now, taken) = self.process_inbox();
            inputs += taken + usize::from(is_tick);
            // The tick comes after the inbox, so that a stalled thread sees its peers' messages
            // before it times them out.
            if is_tick {
                self.tick(now);
            }
            self.driver.finish(now, ends_round, &mut self.out);
            self.is_mid_round = !ends_round;
        }
        self.out.dispatch();
        if self.inbox.has_responses() {
            self.inbox.take_responses(&mut self.responses);
        }
        self.framed.send_responses(&mut self.responses);

        let took = began.elapsed();
        self.balancer.record_iteration(took);
        metrics::record_iteration(clock::instant(), inputs, took);
        if took > SLOW_ITERATION {
            warn!(worker = self.inbox.worker.0, inputs, ?took, "an iteration was slow");
        }
    }

    /// Gives the worker everything in its inbox. Returns the time at which it did, and how many
    /// inputs there were.
    fn process_inbox(&mut self) -> (Now, usize) {
        let Self { driver, batch, out, .. } = self;
        self.inbox.take(batch);
        // Read the clock after taking the messages, so that no input seems to arrive before it was
        // sent.
        let now = clock::now();
        let (mut inputs, mut envelopes) = (batch.messages.len(), &batch.envelopes[..]);
        if self.inbox.worker != WorkerId::SYSTEM
            && batch.messages.iter().any(is_activity)
            && pacing::record_activity(now.instant)
        {
            // Their threads are asleep until an idle node's next tick.
            self.shards.iter().for_each(|shard| shard.poller.wake_now());
        }
        for messages in batch.messages.drain(..) {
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

    /// Ticks the worker and rebalances.
    fn tick(&mut self, now: Now) {
        self.driver.step(now, Input::Tick);
        let rebalance = self.balancer.evaluate();
        self.framed.shed_to(rebalance.connections);
        if let Some((target, _)) = rebalance.connections {
            self.inbound.shed_to(target);
        }
        if let Some(migrate) = rebalance.partition {
            self.driver.step(now, migrate);
        }
    }
}

/// Envelopes do not count as activity, as most are heartbeats. The rest lead to a write, whose
/// `Written` counts. An idle node's log grows too, by its marks.
fn is_activity(message: &InboxMessage) -> bool {
    matches!(message, InboxMessage::Input(_) | InboxMessage::Job { .. })
        && !matches!(message, InboxMessage::Input(Input::LogGrew { .. }))
}
