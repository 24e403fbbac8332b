//! A worker that hosts some of the node's partitions.

mod ceding;
mod entry;
mod heat;
mod host;
mod hosts;
mod in_flight;
mod ledger;
mod lobby;
mod reads;
mod routes;
mod saver;
mod tenure;
mod transfer;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::{NodeId, PartitionId, Refusal, Response};
use kore_partition::{CheckpointLoader, Partition, rare};
use rand::Rng;

use self::ceding::Ceded;
pub use self::ceding::Migration;
use self::host::{Arrival, Host};
use self::hosts::{Hosts, Place};
use self::in_flight::InFlightBudget;
use self::ledger::Ledger;
use self::lobby::{Lobby, Visitor};
use self::routes::Routes;
pub(crate) use self::transfer::Message as TransferMessage;
use self::transfer::Pace;
use self::upkeep::Allowance;
use crate::envelope::PeerMessage;
use crate::job::JobBody;
use crate::local_message::LocalMessage;
use crate::replica::{self, Log, RAFT_TICK};
use crate::context::{Interval, WorkerState, Context};
use crate::wal::{Location, Record};
use crate::{Corrupt, Effect, Envelope, Input, Job, WorkerStatus, WorkerId};

#[derive(Default)]
pub(crate) struct Shard {
    hosts: Hosts,
    ceded: BTreeMap<PartitionId, Ceded>,
    /// Read from the disk, and waiting for the first map.
    replayed: BTreeMap<PartitionId, Replayed>,
    /// Discarded with a save still at the disk.
    closing: BTreeSet<PartitionId>,
    /// The partitions whose new leaders this turn has heard of.
    moved: BTreeSet<PartitionId>,
    lobby: Lobby,
    in_flight: InFlightBudget,
    routes: Routes,
    allowance: Allowance,
    pace: Pace,
    reviews: Interval,
    /// The bytes of entries that each host may keep in memory, while they keep too many in all.
    cache_share: Option<usize>,
    /// The version of a map by which we have yet to tell the steward that all is proven.
    unreported: Option<u64>,
}

struct Replayed {
    ledger: Ledger,
    log: Log,
    /// Its index, and the size of its blocks.
    checkpoint: Option<(u64, usize)>,
}

impl Replayed {
    fn empty(id: PartitionId, node: &WorkerState) -> Self {
        let ledger = Ledger::new(Partition::new(id, node.map.settings.id_window));
        Self { ledger, log: Log::default(), checkpoint: None }
    }
}

impl Shard {
    pub fn new(partitions: u32, worker: WorkerId, shards: usize) -> Self {
        Self { hosts: Hosts::new(partitions, worker, shards), ..Self::default() }
    }

    pub fn load(
        &mut self,
        id: PartitionId,
        blocks: impl Iterator<Item = Bytes>,
        node: &WorkerState,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        let (mut loader, mut bytes) = (CheckpointLoader::new(id, node.map.settings.id_window), 0);
        for block in blocks {
            loader.load(&block)?;
            bytes += block.len();
        }
        let replayed = self.replayed.entry(id).or_insert_with(|| Replayed::empty(id, node));
        if let Some(partition) = loader.finish().filter(|_| bytes > 0) {
            replayed.checkpoint = Some((partition.index(), bytes));
            replayed.ledger.replace(partition, effects);
        }
        Ok(())
    }

    pub fn replay(
        &mut self,
        group: GroupId,
        record: Record,
        location: Location,
        node: &WorkerState,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        let id = group.partition().expect("a shard replays only partitions");
        let replayed = self.replayed.entry(id).or_insert_with(|| Replayed::empty(id, node));
        if matches!(record, Record::Discard) {
            // Any checkpoint is a later one, or else is as true as it ever was.
            replayed.log = Log::default();
            return Ok(());
        }
        if let Record::Diverged(gap) = record
            && replayed.ledger.undo(gap, Partition::new(id, node.map.settings.id_window), effects)
        {
            replayed.checkpoint = None;
        }
        let news = replayed.log.replay(record, location)?;
        for entry in news.committed {
            replayed.ledger.feed(&entry, effects, |_, _| {})?;
        }
        news.anchored.into_iter().for_each(|(index, _)| replayed.ledger.pass_over(index));
        Ok(())
    }

    pub fn step(&mut self, input: Input, cx: &mut Context) {
        if let Some(Place::Elsewhere(to)) = input.partition().map(|id| self.hosts.place(id)) {
            return cx.forward(to, input);
        }
        match input {
            Input::Tick => self.tick(cx),
            Input::Job { caller, job, deadline } => {
                let id = job.group().partition().expect("a shard's jobs are for partitions");
                if let JobBody::Term = job.work {
                    let report = self.hosts.get(id).and_then(|host| host.replica.report_term(cx));
                    // Clients then ask other followers, or leave it to the leader.
                    let report = report.filter(|_| !cx.state.slow_nodes.contains(&cx.id()));
                    return match report {
                        Some(report) => cx.reply(caller, Response::Term(report.into())),
                        None => cx.refuse(caller, Refusal::Unavailable { partition: Some(id) }),
                    };
                }
                let visitor = Visitor { caller, work: job.work, deadline };
                // Whoever has come to the wrong node is told so at once.
                let leads = self.hosts.get(id).is_some_and(|host| host.replica.is_leader());
                let due = if leads { self.lobby.enter(id, visitor, cx) } else { Some(visitor) };
                due.into_iter().for_each(|visitor| self.start(id, visitor, cx));
            }
            Input::Peer { from, envelope } => self.receive(from, envelope, cx),
            Input::Written { position } => {
                let (chunk, groups) = cx.state.wal.synced(position);
                for group in groups {
                    self.with_host(group, |host| host.replica.synced(chunk, cx));
                }
            }
            Input::Read { group, ticket, spans } => {
                self.with_host(group, |host| host.replica.send_old_entries(ticket, &spans));
            }
            Input::CheckpointWritten { partition } if self.closing.remove(&partition) => {
                self.follow_map(cx)
            }
            Input::CheckpointWritten { partition } => {
                self.with_host(partition.into(), |it| it.saved(cx))
            }
            Input::CheckpointRead { partition, to, from, chunk: piece } => {
                self.with_host(partition.into(), |host| host.send_piece(to, from, piece, cx));
            }
            Input::CheckpointLost { partition } => {
                self.with_host(partition.into(), Host::lose_checkpoint);
            }
            Input::Status { caller } => {
                let hosted = self.hosts.iter().map(|host| host.status(cx));
                let replicas =
                    hosted.chain(self.ceded.values().map(|it| it.status.clone())).collect();
                let status = WorkerStatus::new(replicas, cx);
                cx.effects.push(Effect::Status { caller, status });
            }
            Input::MigrateOut { to, is_overloaded } => self.cede(to, is_overloaded, cx),
            Input::MigrateIn(migration) => self.adopt(migration, cx),
            Input::Local(envelope) => self.hear(envelope.0, cx),
            Input::Start
            | Input::Link { .. }
            | Input::LogGrew { .. }
            | Input::DiskFull(_)
            | Input::AtDiskLimit(_)
            | Input::AcceptedBefore(_)
            | Input::NearLimit(_)
            | Input::PacketLoss { .. }
            | Input::Stopping
            | Input::AcceptClocks
            | Input::TrustDisk => {}
        }
    }

    pub fn finish_leaders(&mut self, cx: &mut Context) {
        self.hosts.settle(|host| host.replica.is_leader(), |it| it.settle(&mut self.routes, cx));
        cx.state.wal.seal(cx.now.instant, cx.effects);
    }

    pub fn finish(&mut self, cx: &mut Context) {
        while let Some((id, visitor)) = self.lobby.call_next(cx) {
            self.start(id, visitor, cx);
        }
        if !self.moved.is_empty() {
            let moved = std::mem::take(&mut self.moved);
            self.hosts.visit_all(|host| host.follow(&moved, cx.now.instant));
        }
        self.hosts.settle(|_| true, |host| host.settle(&mut self.routes, cx));
        cx.state.wal.seal(cx.now.instant, cx.effects);
        // After the write, so that the steward's next mark covers it.
        let all_proven = |_: &mut u64| self.hosts.iter().all(|host| host.replica.is_proven());
        if let Some(map_version) = self.unreported.take_if(all_proven) {
            cx.send_local(
                WorkerId::SYSTEM,
                LocalMessage::Proven { shard: cx.state.worker, map_version },
            );
        }
    }

    fn start(&mut self, id: PartitionId, visitor: Visitor, cx: &mut Context) {
        let Visitor { caller, work, deadline } = visitor;
        if let Place::Elsewhere(to) = self.hosts.place(id) {
            let job = Job { group: id.into(), work, is_coordinators: false };
            return cx.forward(to, Input::Job { caller, job, deadline });
        }
        let budget = cx.state.config.queued_bytes;
        if let (JobBody::Batch(plan), Some(host)) = (&work, self.hosts.get(id))
            && !self.in_flight.admit(host, plan.bytes(), &self.hosts, budget)
        {
            return cx.refuse(caller, tenure::BUSY);
        }
        let Some(host) = self.hosts.stir(id) else {
            let leader = self.routes.choose(id, false, cx).filter(|leader| *leader != cx.id());
            return cx.refuse(caller, Refusal::NotLeader { partition: Some(id), leader });
        };
        host.admit(Arrival::Job { caller, work, deadline }, cx);
    }

    fn receive(&mut self, from: NodeId, Envelope { group, body }: Envelope, cx: &mut Context) {
        if let PeerMessage::Txn(letter) = &body {
            self.routes.confirm(letter, from, cx);
        }
        if let (PeerMessage::Elected { term }, Some(partition)) = (&body, group.partition())
            && !cx.holds(group)
        {
            cx.effects.push(Effect::LeaderElsewhere { partition, leader: from, term: *term });
            return cx.send_to_shards(&LocalMessage::Elected(partition, from));
        }
        // It changes nothing, so there is no need to stir the host.
        if let PeerMessage::Replica(replica::Message::RollCall(call)) = body {
            let host = group.partition().and_then(|id| self.hosts.get(id));
            return host.into_iter().for_each(|it| it.replica.answer_roll_call(from, call, cx));
        }
        let Some(host) = group.partition().and_then(|id| self.hosts.stir(id)) else { return };
        match body {
            PeerMessage::Replica(message) => host.receive(from, message, &mut self.allowance, cx),
            PeerMessage::Txn(letter) => host.admit(Arrival::TxnMessage(letter), cx),
            PeerMessage::Transfer(message) => {
                host.receive_transfer(from, message, &mut self.pace, cx)
            }
            PeerMessage::Heartbeat(_)
            | PeerMessage::Flushed(_)
            | PeerMessage::RttProbe(_)
            | PeerMessage::Map(_)
            | PeerMessage::Dropped(..)
            | PeerMessage::PressureReport(_)
            | PeerMessage::Elected { .. }
            | PeerMessage::Ping
            | PeerMessage::Pong => {}
        }
    }

    fn hear(&mut self, news: LocalMessage, cx: &mut Context) {
        match news {
            LocalMessage::Map(map) => {
                self.follow_map(cx);
                self.unreported = Some(map.version);
            }
            LocalMessage::PeerDown(peer) => {
                self.routes.lose(peer, cx.now.instant);
                self.hosts.visit_all(|host| host.replica.lose(peer, cx));
            }
            LocalMessage::PeerSilent(peer) => self.routes.lose(peer, cx.now.instant),
            LocalMessage::Elected(partition, leader) => {
                self.routes.learn(partition, leader, cx);
                self.moved.insert(partition);
            }
            LocalMessage::Leaderless(partition) => self.routes.note_leaderless(partition),
            LocalMessage::MigrationDone(partition) => _ = self.ceded.remove(&partition),
            LocalMessage::LoadProbe { sent, .. } => {
                let logged_bytes = cx.state.wal.written();
                let (shard, work) = (cx.state.worker, cx.state.work());
                cx.send_local(
                    WorkerId::SYSTEM,
                    LocalMessage::LoadReport { shard, sent, work, logged_bytes },
                );
            }
            // Every host is stirred at its next Raft tick, and acts on these then.
            LocalMessage::Clock(_)
            | LocalMessage::PeerHeard(_)
            | LocalMessage::EmptyDisk(_)
            | LocalMessage::PeerJoined(_)
            | LocalMessage::Trust(_)
            | LocalMessage::PendingAttestors(_)
            | LocalMessage::SlowNodes(_)
            | LocalMessage::CatchingUp(_)
            | LocalMessage::NearLimit(..) => {}
            LocalMessage::Proven { .. } | LocalMessage::LoadReport { .. } => {
                unreachable!("this is for the steward")
            }
        }
    }

    fn tick(&mut self, cx: &mut Context) {
        self.lobby.tick(cx);
        if self.reviews.is_due(cx.now.instant, RAFT_TICK) {
            self.review(cx);
        }
        self.hosts.iter_mut().for_each(|host| host.pursue_transfer(&self.pace, cx));
        let cache_share = self.cache_share;
        self.hosts.visit_all(|host| {
            let is_due = host.raft_ticks.is_due(cx.now.instant, RAFT_TICK);
            if is_due {
                let crowded = cache_share.is_some_and(|it| host.replica.bytes_in_memory() > it);
                host.replica.tick(crowded, cx);
                host.load /= 2;
            }
            host.tick(cx) || is_due
        });
    }

    /// Shares out memory and the disk's time, and gives up the log that no host needs.
    fn review(&mut self, cx: &mut Context) {
        let budget = cx.state.config.log_cache_bytes;
        let bytes: usize = self.hosts.iter().map(|host| host.replica.bytes_in_memory()).sum();
        self.cache_share = (bytes > budget).then(|| budget / self.hosts.iter().len());
        let mut allowance = Allowance::left(self.hosts.iter());
        // From a different host each time, or the last would never get a turn.
        let mut hosts: Vec<_> = self.hosts.iter_mut().collect();
        let first = cx.state.rng.random_range(0..hosts.len().max(1));
        hosts.rotate_left(first);
        hosts.into_iter().for_each(|host| host.start_upkeep(&mut allowance, cx));
        self.allowance = allowance;
        cx.state.is_loading = self.hosts.iter().any(|host| host.is_loading());
        let needs = self.hosts.iter().map(|host| host.replica.needs_from());
        let needs = needs.chain(self.ceded.values().map(|ceded| ceded.needs_from));
        cx.state.wal.trim(needs.chain((!self.replayed.is_empty()).then_some(0)), cx.effects);
    }

    fn follow_map(&mut self, cx: &mut Context) {
        (0..cx.state.map.partitions.len() as u32).for_each(|id| self.place(PartitionId(id), cx));
    }

    /// Opens the partition if it has come to this node, and discards it if it has left.
    fn place(&mut self, id: PartitionId, cx: &mut Context) {
        let replayed = self.replayed.remove(&id);
        match (cx.holds(id.into()), self.hosts.place(id)) {
            (_, Place::Elsewhere(_)) | (true, Place::Hosted(_)) => {}
            // A save that is under way must be answered before the partition comes back.
            (true, Place::Vacant) if self.closing.contains(&id) => {}
            (true, Place::Vacant) => {
                let replayed = replayed.unwrap_or_else(|| Replayed::empty(id, cx.state));
                self.hosts.insert(Box::new(Host::new(replayed, cx)));
            }
            (false, Place::Vacant) if replayed.is_none() => {}
            (false, _) => self.discard(id, cx),
        }
    }

    fn discard(&mut self, id: PartitionId, cx: &mut Context) {
        rare!("a replica was discarded");
        if let Some(host) = self.hosts.remove(id, Place::Vacant) {
            self.closing.extend(host.saver.is_busy().then_some(id));
            host.close(&mut self.routes, cx);
        }
        cx.state.wal.append(id.into(), &Record::Discard);
        cx.effects.push(Effect::Discard { partition: id });
        cx.send_to_shards(&LocalMessage::Leaderless(id));
        cx.effects.push(Effect::Leader { group: id.into(), leader: None, term: 0 });
    }

    fn with_host(&mut self, group: GroupId, act: impl FnOnce(&mut Host)) {
        if let Some(host) = group.partition().and_then(|id| self.hosts.stir(id)) {
            act(host);
        }
    }
}
