//! Drives one worker in rounds: take all its mail, step, finish, carry out the effects.
//!
//! A round hands over once to each other thread and peer, however much it has for them. So the
//! busier a worker is, the longer its rounds, and the less it pays for each request.

use std::sync::Arc;
use std::time::Instant;

use kore_control::GroupId;
use kore_model::{PartitionId, Response, StreamId};
use kore_node::{Caller, Effect, Input, Now, Span, Status, Worker, WorkerId};
use kore_storage::{Replay, WalReader};
use kore_wire::Leadership;
use slab::Slab;
use tokio::sync::oneshot;

use super::Runtimes;
use super::flusher::Flusher;
use super::inbox::Mail;
use super::upkeep::met_full_disk;
use crate::api::ReplyTo;
use crate::founding::Misfit;
use crate::node::Node;
use crate::peer::Outbox;
use crate::{Error, clock, halt};

pub struct Driver {
    id: WorkerId,
    worker: Worker,
    effects: Vec<Effect>,
    node: Arc<Node>,
    flusher: Arc<Flusher>,
    log: WalReader,
    runtimes: Runtimes,
    /// By [`Caller`].
    jobs: Slab<ReplyTo>,
    statuses: Slab<oneshot::Sender<Status>>,
    // What this round has gathered.
    outbox: Outbox,
    passes: Vec<Vec<Input>>,
    replies: Vec<(ReplyTo, Response)>,
    published: Vec<(StreamId, PartitionId)>,
}

impl Driver {
    pub fn new(
        id: WorkerId,
        worker: Worker,
        node: &Arc<Node>,
        flusher: Arc<Flusher>,
        log: WalReader,
        runtimes: &Runtimes,
    ) -> Self {
        Self {
            id,
            worker,
            effects: Vec::new(),
            node: node.clone(),
            flusher,
            log,
            runtimes: runtimes.clone(),
            jobs: Slab::new(),
            statuses: Slab::new(),
            outbox: Outbox::new(node.clone(), id, runtimes.peers.clone()),
            passes: node.inboxes.iter().map(|_| Vec::new()).collect(),
            replies: Vec::new(),
            published: Vec::new(),
        }
    }

    pub fn replay(&mut self, chunks: Replay) {
        for chunk in chunks {
            let (position, chunk) = chunk.unwrap_or_else(|error| halt(error));
            if let Err(cause) = self.worker.replay(position, &chunk, &mut self.effects) {
                halt(Error::Replay { position, cause });
            }
            self.carry_out_effects();
            // No consumer is listening yet.
            self.published.clear();
        }
    }

    pub fn run(mut self) {
        let mut mail = vec![Mail::Input(Input::Start)];
        let mut next_tick = clock::next_tick();
        loop {
            let now = clock::now();
            mail.drain(..).for_each(|mail| self.open(now, mail));
            // After the mail, so that a thread that was held up hears its peers before it
            // judges their silence.
            if Instant::now() >= next_tick {
                self.worker.step(now, Input::Tick, &mut self.effects);
                next_tick = clock::next_tick();
            }
            self.worker.finish(now, &mut self.effects);
            self.carry_out_effects();
            self.hand_over();
            self.node.inbox(self.id).take(&mut mail, next_tick);
        }
    }

    fn open(&mut self, now: Now, mail: Mail) {
        let input = match mail {
            Mail::Input(input) => input,
            Mail::Job { job, deadline, reply_to } => {
                Input::Job { caller: Caller(self.jobs.insert(reply_to) as u64), job, deadline }
            }
            Mail::Status(to) => Input::Status { caller: Caller(self.statuses.insert(to) as u64) },
        };
        self.worker.step(now, input, &mut self.effects);
    }

    fn carry_out_effects(&mut self) {
        let mut effects = std::mem::take(&mut self.effects);
        effects.drain(..).for_each(|effect| self.carry_out(effect));
        self.effects = effects;
    }

    fn carry_out(&mut self, effect: Effect) {
        let node = &self.node;
        match effect {
            Effect::Reply { caller, response } => {
                self.replies.push((self.jobs.remove(caller.0 as usize), response));
            }
            Effect::Status { caller, status } => {
                _ = self.statuses.remove(caller.0 as usize).send(status);
            }
            Effect::Send { to, envelope } => self.outbox.put(to, &envelope),
            Effect::Pass { to, input } => self.passes[to.0].push(*input),
            Effect::Write(chunk) => self.flusher.write(self.id, chunk),
            Effect::Read { group, ticket, spans } => self.read(group, ticket, spans),
            Effect::Publish { stream, partition, first, time, events } => {
                // On a full disk they stay in memory, and the sweeper stops the flow.
                met_full_disk(node.events.append(stream, partition, first, time, &events));
                self.published.push((stream, partition));
            }
            Effect::Unpublish { stream, partition } => node.events.remove(stream, partition),
            Effect::Map(map) if map.is_retired(node.id) => halt(Error::Misfit(Misfit::Retired)),
            Effect::Map(map) => node.view.set_map(map),
            Effect::Leader { group, leader, term } => {
                node.view.set_leader(Leadership { group, leader, term });
            }
            Effect::Repaired => self.flusher.forget_damage(),
        }
    }

    fn read(&self, group: GroupId, ticket: u64, spans: Vec<Span>) {
        let (id, node, log) = (self.id, self.node.clone(), self.log.clone());
        self.runtimes.peers.spawn_blocking(move || {
            let spans = log.read(spans.iter().map(|span| (span.position, span.len)));
            let spans = spans.unwrap_or_else(|error| halt(error));
            node.inbox(id).post([Input::Read { group, ticket, spans }]);
        });
    }

    fn hand_over(&mut self) {
        for (inbox, inputs) in self.node.inboxes.iter().zip(&mut self.passes) {
            if !inputs.is_empty() {
                inbox.post(inputs.drain(..));
            }
        }
        self.outbox.send();
        if self.replies.is_empty() && self.published.is_empty() {
            return;
        }
        // One task wakes all the clients' tasks, which is far cheaper from inside their runtime.
        let replies = std::mem::take(&mut self.replies);
        let (published, bells) = (std::mem::take(&mut self.published), self.node.bells.clone());
        self.runtimes.clients.spawn(async move {
            replies.into_iter().for_each(|(reply_to, response)| reply_to.deliver(response));
            published.into_iter().for_each(|(stream, partition)| bells.ring(stream, partition));
        });
    }
}
