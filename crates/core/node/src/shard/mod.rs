//! A shard: a worker that holds the replicas of some of the node's Raft groups.
//!
//! [`Shard::step`] gives each input to its group's replica, and marks that as ready if it has work.
//! [`Shard::finish`] then processes each ready replica once, so that the inputs of an iteration
//! share their log entries and messages.
//!
//! A client's job passes through these modules in order:
//!
//! - `admission` queues it fairly, and `overload_gate` says how much more may come.
//!   `in_flight` bounds the bytes of started batches,
//!   and `vote_window` their number while other leaders are behind.
//! - `leadership` refuses or holds it, unless this node leads the group.
//! - `leader_state` gives a batch to two-phase commit, and a read to `reads`.
//! - `leader_host` sends the resulting letters, `entry` gathers the commands into log entries, and `applier` applies those that
//!   commit.
//!
//! In the background, `maintenance` starts checkpoints and trims the log, `checkpoints` writes them
//! and exchanges them with peers as snapshots, `unloading` makes room in memory for such a
//! snapshot, and `migration` moves groups between shards.

mod admission;
mod applier;
mod backup_log;
mod checkpoint_plan;
mod checkpoint_scheduler;
mod checkpoint_turns;
mod checkpoints;
mod cut;
mod defragmenter;
mod departure;
mod drop_check;
pub(crate) mod entry;
mod follower_pages;
mod hot_partition;
mod in_flight;
mod indexes;
mod leader_host;
mod leader_state;
mod leadership;
mod maintenance;
mod migration;
mod numbering;
mod overload_gate;
mod publishing;
mod raft_group_replica;
mod reads;
mod rebuild;
mod receipts;
mod replica_table;
mod rounds;
mod routes;
mod scans;
mod shared_events;
mod snapshot_leases;
mod snapshot_steps;
mod snapshot_streams;
mod snapshot_transfer;
mod stale_state;
mod tears;
mod tier;
mod time;
mod unloading;
mod unlogged_reads;
mod vote_window;

use std::collections::{BTreeMap, BTreeSet};

use kore_commit::ReadBudget;
use kore_control::GroupId;
use kore_model::{
    CutResponse, LogIndex, NodeId, NotAttempted, PartitionId, RaftGroupId, Response, Term,
};
use kore_partition::{RaftGroupState, rare};

use self::admission::{AdmissionQueue, QueuedRequest};
use self::applier::Applier;
use self::defragmenter::Defragmenter;
use self::in_flight::InFlightBudget;
use self::maintenance::Maintenance;
use self::migration::MigratingReplica;
pub use self::migration::Migration;
use self::raft_group_replica::RaftGroupReplica;
use self::replica_table::{RaftGroupSlot, ReplicaTable};
pub(crate) use self::routes::LeaderRoutes;
use self::snapshot_transfer::TransferThrottle;
pub(crate) use self::unlogged_reads::{RowsAnswer, RowsQuestion};
use crate::context::{Context, WorkerState};
use crate::envelope::PeerMessage;
use crate::job::JobBody;
use crate::letter::{LetterSource, TxnMessage};
use crate::local_message::LocalMessage;
use crate::message;
use crate::record::LogEntry;
use crate::replica::{LogStorage, RAFT_TICK, Salvage};
use crate::state::Activity;
use crate::wal::{WalLocation, WalRecord};
use crate::{
    Corrupt, DecodedCheckpoint, Effect, Envelope, Input, Job, JobKind, WorkerId, WorkerStatus,
};

/// The state of one shard.
#[derive(Default)]
pub(crate) struct Shard {
    replicas: ReplicaTable,
    /// The Raft groups that have left for another shard, which has yet to confirm their arrival.
    migrating: BTreeMap<RaftGroupId, MigratingReplica>,
    /// The Raft groups that were recovered from the disk, and wait for a map that says whether they
    /// are ours.
    recovered: BTreeMap<RaftGroupId, RecoveredRaftGroup>,
    /// The Raft groups that were discarded while a checkpoint write was still under way.
    closing: BTreeSet<RaftGroupId>,
    /// The Raft groups that we learned in this iteration to have new leaders.
    new_leaders: BTreeSet<RaftGroupId>,
    admission: AdmissionQueue,
    in_flight: InFlightBudget,
    throttle: TransferThrottle,
    defragmenter: Defragmenter,
    maintenance: Maintenance,
    /// The version of a map for which we have yet to tell the system worker that every replica has
    /// ended its probation.
    unreported_map_version: Option<u64>,
    /// Whether we have yet to answer a `TrustDisk`.
    is_applying_trust: bool,
    /// The node is stopping cleanly, and this iteration is the shard's last.
    is_halting: bool,
    is_halted: bool,
}

/// A Raft group's state and Raft log, as rebuilt from its checkpoint and the write-ahead log.
struct RecoveredRaftGroup {
    applier: Applier,
    log: LogStorage,
    /// The checkpoint's log index, and the size of its blocks.
    checkpoint: Option<(LogIndex, usize)>,
    salvage: Salvage,
    backup_log: backup_log::BackupLog,
    /// The entries since a discard, for as long as the state from a checkpoint has taken none.
    skipped: Option<Vec<LogEntry>>,
    deferred: Option<stale_state::DeferredReplay>,
}

impl RecoveredRaftGroup {
    fn empty(id: RaftGroupId, state: &WorkerState) -> Self {
        let applier =
            Applier::new(RaftGroupState::new(id, state.map.layout(), state.map.settings.id_window));
        Self {
            applier,
            log: LogStorage::default(),
            checkpoint: None,
            salvage: Salvage::default(),
            backup_log: Default::default(),
            skipped: None,
            deferred: None,
        }
    }
}

impl Shard {
    pub fn new(partitions: u32, worker: WorkerId, shards: usize) -> Self {
        Self { replicas: ReplicaTable::new(partitions, worker, shards), ..Self::default() }
    }

    pub fn load(
        &mut self,
        DecodedCheckpoint { group: id, saved, bytes }: DecodedCheckpoint,
        state: &WorkerState,
        effects: &mut Vec<Effect>,
    ) {
        let recovered =
            self.recovered.entry(id).or_insert_with(|| RecoveredRaftGroup::empty(id, state));
        if let Some(group_state) = saved {
            recovered.checkpoint = Some((group_state.index(), bytes));
            let saved = tier::SavedLists::of(&group_state);
            recovered.applier.replace(group_state, effects);
            recovered.deferred = recovered.applier.last_divergence().map(|_| Default::default());
            saved.announce(effects);
        }
    }

    pub fn replay(
        &mut self,
        group: GroupId,
        record: WalRecord,
        location: WalLocation,
        state: &WorkerState,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        let id = group.data_group().expect("a shard replays only partitions");
        let recovered =
            self.recovered.entry(id).or_insert_with(|| RecoveredRaftGroup::empty(id, state));
        if matches!(record, WalRecord::Discard) {
            recovered.replay_discard(state, effects);
            return Ok(());
        }
        if let WalRecord::Diverged(gap) = record {
            recovered.replay_divergence(gap, state, effects);
        }
        if let WalRecord::HardState { term, .. } = record {
            recovered.applier.note_current_term(Term(term));
        }
        let replayed = recovered.log.replay(record, location)?;
        let truncated_at = replayed.truncated_at.map_or(LogIndex(0), |(index, _)| index);
        recovered.replay_committed(replayed.committed, truncated_at, state, effects)
    }

    pub fn salvage(
        &mut self,
        group: GroupId,
        record: WalRecord,
        holes: usize,
        state: &WorkerState,
    ) {
        let id = group.data_group().expect("a shard salvages only partitions");
        let recovered =
            self.recovered.entry(id).or_insert_with(|| RecoveredRaftGroup::empty(id, state));
        recovered.salvage.add(record, holes);
    }

    pub fn step(&mut self, input: Input, cx: &mut Context) {
        if self.is_halted && !matches!(input, Input::Status { .. } | Input::ListUnsettled { .. }) {
            return;
        }
        if let Some(RaftGroupSlot::Elsewhere(to)) =
            input.data_group().map(|id| self.replicas.slot(id))
        {
            return cx.forward(to, input);
        }
        match input {
            Input::Tick => self.tick(cx),
            Input::Job { caller, job, deadline } => {
                let id = job.group().data_group().expect("a shard's jobs are for partitions");
                if let JobBody::Term = job.body {
                    let report = self
                        .replicas
                        .get_placed(id)
                        .and_then(|replica| replica.raft.report_term(cx));
                    // A slow node does not answer, so that clients ask other followers or fall back
                    // on the leader's ReadIndex.
                    let report = report.filter(|_| !cx.state.health.slow_nodes.contains(&cx.id()));
                    return match report {
                        Some(report) => cx.reply(caller, Response::Term(report.into())),
                        None => cx.refuse(caller, NotAttempted::unavailable(id)),
                    };
                }
                // This skips the queue too, because writes are paused until it is answered.
                if let JobBody::Cut(request) = job.body {
                    let replica = self.replicas.mark_placed_ready(id);
                    let response = replica.map(|it| it.answer_cut_request(request, cx));
                    let response = response.unwrap_or(CutResponse::Refused);
                    return cx.reply(caller, Response::Cut(response.into()));
                }
                if matches!(job.body, JobBody::Snapshot(_))
                    && let Some(replica) = self.replicas.mark_placed_ready(id)
                    && let JobBody::Snapshot(step) = job.body
                {
                    return replica.run_snapshot_step(*step, caller, deadline, cx);
                }
                let is_sheddable = matches!(job.kind(), JobKind::Batch | JobKind::Get);
                let request = QueuedRequest { caller, body: job.body, deadline, is_sheddable };
                // A follower's job skips the queue, so that the client is redirected at once.
                let leads = self.replicas.get(id).is_some_and(|replica| replica.raft.is_leader());
                let due = if leads {
                    self.admission.offer(job.partition, request, job.is_bulk, &self.replicas, cx)
                } else {
                    Some(request)
                };
                if let Some(request) = due {
                    self.start(job.partition, request, cx);
                }
            }
            Input::Peer { from, envelope: Envelope { group, body } } => {
                if let Some(id) = group.data_group() {
                    self.receive(from, id, body, cx)
                }
            }
            Input::Written { position } => {
                let (chunk, groups) = cx.state.wal.synced(position, cx.now.instant);
                for id in groups.into_iter().filter_map(GroupId::data_group) {
                    self.replicas.visit(id, |replica| {
                        replica.raft.synced(chunk, cx);
                        !replica.raft.is_steady()
                    });
                }
            }
            Input::Read { group, ticket, spans } => {
                self.with_replica(group, |replica| replica.raft.send_old_entries(ticket, &spans));
            }
            Input::CheckpointWritten { group: raft_group }
            | Input::CheckpointRefused { group: raft_group }
                if self.closing.remove(&raft_group) =>
            {
                self.follow_map(cx)
            }
            Input::CheckpointRefused { group: raft_group } => {
                self.with_replica(raft_group.into(), |it| it.on_checkpoint_refused(cx))
            }
            Input::CheckpointWritten { group: raft_group } => {
                self.with_replica(raft_group.into(), |it| it.on_checkpoint_written(cx));
                if self.replicas.get(raft_group).is_some_and(|it| !it.checkpoints.is_busy()) {
                    self.start_checkpoints(cx);
                }
            }
            Input::CheckpointRead { group: raft_group, to, from, chunk } if to == cx.id() => {
                self.with_replica(raft_group.into(), |it| it.on_own_file_read(from, chunk, cx));
            }
            Input::CheckpointRead { group: raft_group, to, from, chunk } => {
                self.with_replica(raft_group.into(), |replica| {
                    replica.send_snapshot_chunk(to, from, chunk, cx)
                });
            }
            Input::CheckpointLost { group: raft_group } => {
                self.with_replica(raft_group.into(), |it| it.lose_checkpoint(cx));
            }
            Input::Status { caller } => {
                let present = self.replicas.placed().map(|replica| replica.status(cx));
                let replicas =
                    present.chain(self.migrating.values().map(|it| it.status.clone())).collect();
                let status = cx.status(replicas);
                cx.effects.push(Effect::Status { caller, status });
            }
            Input::Rebuild(order) => {
                self.with_replica(order.group, |it| it.begin_rebuild(order, cx))
            }
            Input::Tier { group, term, command } => {
                self.with_replica(group.into(), |it| it.propose_for_tier(term, command, cx))
            }
            Input::ListUnsettled { caller, rebuilt } => {
                let unsettled =
                    self.replicas.placed().flat_map(|it| it.unsettled(&rebuilt)).collect();
                let status = WorkerStatus { unsettled, ..WorkerStatus::default() };
                cx.effects.push(Effect::Status { caller, status });
            }
            Input::MemoryRoom(_) => {
                let bytes = self.replicas.iter().map(|it| it.applier.state.staged_bytes());
                cx.effects.push(Effect::StagedBytes(bytes.sum()));
            }
            Input::MigrateOut { to, is_overloaded } => self.migrate_out(to, is_overloaded, cx),
            Input::MigrateIn(migration) => self.migrate_in(migration, cx),
            Input::Local(envelope) => self.receive_local(envelope.0, cx),
            Input::Start
            | Input::Link { .. }
            | Input::LogGrew { .. }
            | Input::DiskFull(_)
            | Input::AtDiskLimit(_)
            | Input::StagingRoom(_)
            | Input::LogLimit { .. }
            | Input::RewriteRoom(_)
            | Input::AcceptedBefore(_)
            | Input::NearLimit(_)
            | Input::FullStreams(_)
            | Input::PacketLoss { .. }
            | Input::Bulk { .. }
            | Input::GrantSiteLease { .. }
            | Input::RestartsSoon(_)
            | Input::Stopping
            | Input::Stop
            | Input::AcceptClocks { .. }
            | Input::CheckMap { .. }
            | Input::Compaction { .. }
            | Input::TrustDisk => {}
        }
    }

    pub fn finish(&mut self, cx: &mut Context) {
        if self.is_halted {
            return;
        }
        self.keep_up_with_log(cx);
        while let Some((partition, request)) = self.admission.pop_next(&self.replicas, cx) {
            self.start(partition, request, cx);
        }
        if !self.new_leaders.is_empty() {
            let new_leaders = std::mem::take(&mut self.new_leaders);
            self.replicas.visit_all(|replica| replica.on_leaders_changed(&new_leaders, cx));
        }
        let mut proven = Vec::new();
        self.replicas.process_ready(cx.state.is_mid_round, |replica| {
            replica.process_ready(cx);
            proven.extend(replica.raft.take_proven(cx));
        });
        cx.state.wal.close_chunk(cx.now.instant, cx.effects);
        if let Some(fill) = cx.state.log_gauge.finish(&cx.state.wal, cx.state.limits.log_bytes) {
            cx.send_to_shards(&LocalMessage::LogFill(cx.state.worker, fill));
        }
        // This comes after the write, so that the system worker's next mark covers that write.
        if !proven.is_empty() {
            cx.send_local(WorkerId::SYSTEM, LocalMessage::ProbationEnded(proven));
        }
        let all_proven = |_: &mut u64| {
            self.recovered.is_empty() && self.replicas.placed().all(|it| it.raft.is_proven())
        };
        if let Some(map_version) = self.unreported_map_version.take_if(all_proven) {
            let proven = LocalMessage::Proven { shard: cx.state.worker, map_version };
            cx.send_local(WorkerId::SYSTEM, proven);
        }
        if self.is_applying_trust && !self.replicas.placed().any(|it| it.raft.delays_trust()) {
            self.is_applying_trust = false;
            cx.send_local(WorkerId::SYSTEM, LocalMessage::TrustApplied);
        }
        if self.is_halting {
            self.is_halted = true;
            cx.send_local(WorkerId::SYSTEM, LocalMessage::Halted);
        }
    }

    /// Starts a job that has left the admission queue, or has skipped it.
    fn start(&mut self, partition: PartitionId, request: QueuedRequest, cx: &mut Context) {
        let layout = cx.state.map.layout();
        let id = layout.group_of(partition);
        let QueuedRequest { caller, mut body, deadline, .. } = request;
        if let RaftGroupSlot::Elsewhere(to) = self.replicas.slot(id) {
            let job = Job::for_partition(layout, partition, body);
            return cx.forward(to, Input::Job { caller, job, deadline });
        }
        let budget = cx.state.config.queued_bytes;
        if let (JobBody::Batch(plan), Some(replica)) = (&mut body, self.replicas.get(id)) {
            if replica.raft.is_leader() {
                plan.count_own_reads(&replica.applier.state);
            }
            if !self.in_flight.admit(replica, plan, &self.replicas, budget) {
                return cx.refuse(caller, leader_state::BUSY);
            }
        }
        let Some(replica) = self.replicas.mark_placed_ready(id) else {
            let leader = routes::guess(id, cx).filter(|leader| *leader != cx.id());
            return cx.refuse(caller, NotAttempted::not_leader(id, leader));
        };
        replica.admit_job(caller, body, deadline, cx);
    }

    /// Handles a letter for the leader of the group `id`. Returns `None` if it is malformed.
    #[inline(always)]
    pub fn receive_letter(
        &mut self,
        from: NodeId,
        id: RaftGroupId,
        source: &LetterSource,
        letter: &[u8],
        cx: &mut Context,
    ) -> Option<()> {
        if self.is_halted {
            return Some(());
        }
        if let RaftGroupSlot::Elsewhere(_) = self.replicas.slot(id) {
            return self.forward_letter(from, id, source, letter, cx);
        }
        routes::confirm(source, from, cx);
        self.admission.note_sender(source.origin, source.from);
        if cx.state.read_budget.is_full() {
            self.count_reads(cx);
        }
        let mut taken = Some(());
        self.replicas.visit(
            id,
            #[inline(always)]
            |replica| {
                taken = replica.admit_letter(source, letter, cx);
                !replica.is_ready
                    && replica.leadership.state.as_ref().is_none_or(|it| it.has_work())
            },
        );
        taken
    }

    #[cold]
    fn forward_letter(
        &mut self,
        from: NodeId,
        id: RaftGroupId,
        &source: &LetterSource,
        letter: &[u8],
        cx: &mut Context,
    ) -> Option<()> {
        let message = kore_commit::Message::read(letter)?;
        self.receive(from, id, PeerMessage::Txn(TxnMessage { source, message }), cx);
        Some(())
    }

    /// Handles a peer's message for the group `id`. Those of every entry and read go straight to their handlers.
    #[inline(always)]
    pub fn receive(&mut self, from: NodeId, id: RaftGroupId, body: PeerMessage, cx: &mut Context) {
        let group = id.into();
        if self.is_halted {
            return;
        }
        if let RaftGroupSlot::Elsewhere(to) = self.replicas.slot(id) {
            return cx.forward(to, Input::Peer { from, envelope: Envelope { group, body } });
        }
        match body {
            // Answering a ReadIndex changes no state, so the replica need not be marked as ready.
            PeerMessage::Replica(message::Message::ReadIndex(request)) => {
                if let Some(replica) = self.replicas.get_placed(id) {
                    replica.raft.answer_read_index(from, request, cx);
                }
            }
            PeerMessage::Replica(message::Message::ReadIndexAck(request, time, log_age)) => {
                if let Some(raft) = self.replicas.mark_ready(id).and_then(|it| it.listening_raft())
                {
                    raft.receive_read_index_ack(from, request, time, log_age, cx);
                }
            }
            PeerMessage::Replica(message::Message::FastAppend(append)) => {
                self.replicas.visit(id, |replica| {
                    replica.receive_fast_append(from, append, cx);
                    !replica.raft.is_steady()
                })
            }
            PeerMessage::Replica(message::Message::FastAppendAck(ack)) => {
                self.replicas.visit(id, |replica| {
                    if let Some(raft) = replica.listening_raft() {
                        raft.receive_fast_append_ack(from, ack, cx);
                    }
                    !replica.raft.is_steady()
                })
            }
            body => self.receive_other(from, id, body, cx),
        }
    }

    #[cold]
    #[inline(never)]
    fn receive_other(
        &mut self,
        from: NodeId,
        id: RaftGroupId,
        body: PeerMessage,
        cx: &mut Context,
    ) {
        let group = id.into();
        match body {
            PeerMessage::Txn(TxnMessage { source, message }) => {
                _ = self.receive_letter(from, id, &source, &message.letter(), cx);
            }
            PeerMessage::Replica(message) => match (self.replicas.mark_placed_ready(id), message) {
                (Some(replica), message) => {
                    replica.receive(from, message, &mut self.maintenance.permits, cx)
                }
                (None, message::Message::RecoveryRequest(_))
                    if !(self.recovered.contains_key(&id) || cx.holds(group)) =>
                {
                    cx.send(from, group, message::Message::NoReplica(cx.state.map.version).into());
                }
                (None, _) => {}
            },
            PeerMessage::Transfer(message) => {
                if let Some(replica) = self.replicas.mark_placed_ready(id) {
                    replica.receive_transfer(from, message, &mut self.throttle, cx);
                }
            }
            PeerMessage::RowsQuestion(question) => {
                // Only the answer to a relayed question may need a detour.
                if question.source.relayed {
                    routes::confirm(&question.source, from, cx);
                }
                self.with_replica(group, |it| it.admit_rows_question(question, cx))
            }
            PeerMessage::RowsAnswer(answer) => {
                routes::confirm(&answer.source, from, cx);
                self.with_replica(group, |it| it.admit_rows_answer(answer, cx))
            }
            PeerMessage::NumberingAnswer(version) => {
                self.with_replica(group, |it| it.confirm_numbering(version))
            }
            PeerMessage::Recount(term, command)
                if cx.state.map.group_of(command.log.partition) == group =>
            {
                self.with_replica(group, |it| it.propose_for_tier(term, command, cx))
            }
            PeerMessage::AttestationQuestion(entry) => {
                self.with_replica(group, |it| it.answer_attestation_question(from, entry, cx))
            }
            PeerMessage::Attestation(entry) => self.note_attestation(from, id, entry, cx),
            PeerMessage::Share(share, groups) => self.admission.hear_share(share, groups, cx),
            PeerMessage::Elected { term } if !cx.holds(group) => {
                cx.effects.push(Effect::LeaderElsewhere { group: id, leader: from, term });
                cx.send_to_shards(&LocalMessage::Elected(id, from));
            }
            // The rest are for the system worker.
            _ => {}
        }
    }

    fn receive_local(&mut self, message: LocalMessage, cx: &mut Context) {
        match message {
            LocalMessage::Map(map) => {
                self.follow_map(cx);
                self.unreported_map_version = Some(map.version);
            }
            LocalMessage::MapConfirmed => self.follow_map(cx),
            LocalMessage::MapChecked => self.replicas.visit_all(|it| !it.raft.is_proven()),
            LocalMessage::PeerDown(peer) => {
                cx.state.routes.note_down(peer, cx.now.instant);
                self.replicas.visit_all(|replica| replica.raft.note_peer_down(peer, cx));
            }
            LocalMessage::PeerSilent(peer) => cx.state.routes.note_down(peer, cx.now.instant),
            LocalMessage::Elected(group, leader) => {
                routes::learn(group, leader, cx);
                self.new_leaders.insert(group);
            }
            LocalMessage::Leaderless(group) => cx.state.routes.note_leaderless(group),
            LocalMessage::MigrationDone(group) => _ = self.migrating.remove(&group),
            LocalMessage::TrustDisk => {
                self.is_applying_trust = true;
                self.replicas.visit_all(|_| true);
            }
            LocalMessage::RenewScanBudget => {
                let done =
                    Activity { inputs: cx.state.inputs, logged_bytes: cx.state.wal.written() };
                if cx.state.scan_budget.renew_if_idle(cx.now.instant, done) {
                    self.replicas.visit_all(|replica| replica.resume_scans(cx));
                }
            }
            LocalMessage::Halt => self.is_halting = true,
            LocalMessage::ShedLeader(group) => {
                self.with_replica(group.into(), |it| it.raft.shed_leadership(cx))
            }
            LocalMessage::LoadProbe { sent, .. } => {
                let logged_bytes = cx.state.wal.written();
                let (shard, work) = (cx.state.worker, cx.state.work());
                let report = LocalMessage::LoadReport {
                    shard,
                    sent,
                    work,
                    logged_bytes,
                    backup_log_bytes: self.replicas.iter().map(|it| it.backup_log.bytes()).sum(),
                    led: self.led_groups(cx),
                };
                cx.send_local(WorkerId::SYSTEM, report);
            }
            // Every replica is marked as ready at its next Raft tick, and acts on these then.
            LocalMessage::Clock(_)
            | LocalMessage::PeerHeard(_)
            | LocalMessage::DiskEvidence(_)
            | LocalMessage::MapInDoubt
            | LocalMessage::MapCurrent(_)
            | LocalMessage::Met(..)
            | LocalMessage::SlowNodes(_)
            | LocalMessage::Overloaded(_)
            | LocalMessage::RoundTrip(_)
            | LocalMessage::QuorumSync(_)
            | LocalMessage::Links(_)
            | LocalMessage::BulkLimit(_)
            | LocalMessage::Unreachable(_)
            | LocalMessage::SiteLease(_)
            | LocalMessage::BackupLogBytes(_)
            | LocalMessage::CatchingUp(_)
            | LocalMessage::Fetching(..)
            | LocalMessage::LogFill(..)
            | LocalMessage::NearLimit(..) => {}
            LocalMessage::Proven { .. }
            | LocalMessage::ProbationEnded(_)
            | LocalMessage::TrustApplied
            | LocalMessage::CheckMap
            | LocalMessage::NoRoomFor(..)
            | LocalMessage::LoggedTime(_)
            | LocalMessage::LoadReport { .. }
            | LocalMessage::Halted => {
                unreachable!("this is for the system worker")
            }
        }
    }

    fn tick(&mut self, cx: &mut Context) {
        self.admission.tick(&self.replicas, cx);
        self.count_reads(cx);
        self.in_flight.tick(&mut self.replicas, cx);
        self.tick_maintenance(cx);
        for replica in self.replicas.iter_mut() {
            replica.advance_transfer(&self.throttle, cx);
        }
        self.defragmenter.tick(&mut self.replicas, cx);
        let cache_share = self.maintenance.cache_share;
        self.replicas.visit_all(|replica| {
            let is_due = replica.raft_timer.is_due(cx.now.instant, RAFT_TICK);
            if is_due {
                let is_over_share =
                    cache_share.is_some_and(|it| replica.raft.bytes_in_memory() > it);
                replica.raft.tick(is_over_share, cx);
                replica.load /= 2;
                replica.ask_for_attestations(cx);
            }
            replica.tick(cx) || is_due
        });
    }

    /// Brings the budget for reads up to date. A node also keeps what the leaders on other nodes
    /// have read, so each has only its share.
    #[cold]
    fn count_reads(&self, cx: &mut Context) {
        let limit = cx.state.config.queued_bytes / cx.state.map.ring.len().max(1);
        let held = self.replicas.iter().filter_map(RaftGroupReplica::held_reads);
        cx.state.read_budget = ReadBudget::new(limit, held);
    }

    /// Opens and gives up replicas to match the cluster map.
    fn follow_map(&mut self, cx: &mut Context) {
        for id in 0..cx.state.map.placements.len() as u32 {
            self.open_or_discard(RaftGroupId(id), cx);
        }
    }

    /// Opens the Raft group if it has come to this node, and has it [depart](departure) if it has left.
    fn open_or_discard(&mut self, id: RaftGroupId, cx: &mut Context) {
        let (recovered, is_held) = (self.recovered.remove(&id), cx.holds(id.into()));
        match (is_held, self.replicas.slot(id)) {
            (_, RaftGroupSlot::Elsewhere(_)) => return,
            (true, RaftGroupSlot::Present(_)) => self.replicas.visit(id, RaftGroupReplica::stay),
            (false, RaftGroupSlot::Present(_)) => {}
            // A checkpoint write that is under way must be answered before the Raft group is opened
            // again.
            (true, RaftGroupSlot::Vacant) if self.closing.contains(&id) => {}
            (false, RaftGroupSlot::Vacant) if recovered.is_none() => {}
            // The map may be from before the Raft group came here.
            (false, RaftGroupSlot::Vacant) if cx.state.disk.may_have_lost_map => {
                rare!("a damaged node kept a partition that its map lacked");
                self.recovered.extend(recovered.map(|it| (id, it)));
            }
            (_, RaftGroupSlot::Vacant) => {
                let mut recovered =
                    recovered.unwrap_or_else(|| RecoveredRaftGroup::empty(id, cx.state));
                recovered.finish_replay(cx.state, cx.effects);
                self.replicas.insert(Box::new(RaftGroupReplica::new(recovered, cx)));
            }
        }
        if !is_held {
            self.depart(id, cx);
        }
    }

    /// Acts on the group's replica, if this shard has one, and marks it as ready.
    fn with_replica(&mut self, group: GroupId, act: impl FnOnce(&mut RaftGroupReplica)) {
        if let Some(replica) = group.data_group().and_then(|id| self.replicas.mark_ready(id)) {
            act(replica);
        }
    }
}
