//! One partition on one node: its Raft group, its state, and its leader state while it leads.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kore_commit::{BatchPlan, HeldReads};
use kore_model::{
    EventsChange, Instant, LogIndex, NodeId, NotAttempted, PartitionId, RaftGroupId, Term,
    TierCommand,
};
use kore_partition::{ApplyOutput, Partition, PartitionCommand, TimeBounds};

use super::RecoveredPartition;
use super::applier::Applier;
use super::backup_log::BackupLog;
use super::checkpoint_scheduler::CheckpointScheduler;
use super::checkpoints::CheckpointPermits;
use super::leader_state::{BUSY, LeaderState};
use super::rebuild::RebuildRecord;
use super::routes::LeaderRoutes;
use super::scans::Scanner;
use super::snapshot_steps::SnapshotSteps;
use super::snapshot_transfer::SnapshotTransfer;
use super::tears::{TearReports, is_torn};
use super::unloading::OwnFileRead;
use crate::context::{Context, Interval};
use crate::envelope::{PeerMessage, TxnMessage};
use crate::job::JobBody;
use crate::message;
use crate::record::LogId;
use crate::replica::{RAFT_TICK, RaftGroup};
use crate::{Caller, Effect, LocalReplicaStatus};

/// Inputs that arrive during an election or a leadership transfer are held: at most this many, and
/// for about as long as an election takes.
const HELD_MAX: usize = 4096;
const HOLD_TIMEOUT: Duration = Duration::from_millis(300);

/// This node's replica of one partition.
pub(super) struct PartitionReplica {
    pub raft: RaftGroup,
    pub applier: Applier,
    pub checkpoints: CheckpointScheduler,
    pub backup_log: BackupLog,
    pub transfer: Option<Box<SnapshotTransfer>>,
    pub own_file_read: Option<Box<OwnFileRead>>,
    /// An entry at which the leader's state was smaller than one that we have no room to save.
    pub smaller_state: Option<LogId>,
    /// The last snapshot that we were offered and had no memory for.
    oversized_snapshot: Option<LogIndex>,
    pub rebuild: RebuildRecord,
    /// The end of the log when probation ended. An earlier process may have applied any entry up to
    /// there, so nothing is kept for a Cut among them.
    recovered_to: LogIndex,
    tear_reports: TearReports,
    /// The first step of [`Self::start_over`] has begun.
    pub is_writing_empty_checkpoint: bool,
    leader_state: Option<Box<LeaderState>>,
    /// The inputs that wait for the partition to have a leader, each with the time that it arrived.
    held: VecDeque<(Instant, LeaderInput)>,
    requests: u64,
    pub scanner: Box<Scanner>,
    pub snapshot_steps: Box<SnapshotSteps>,
    /// The bytes applied recently. The count is halved at each Raft tick.
    pub load: usize,
    pub raft_timer: Interval,
    /// Whether the shard is to call [`Self::process_ready`] at the end of the iteration.
    pub is_ready: bool,
}

/// An input that only the partition's leader can handle.
pub(super) enum LeaderInput {
    Job { caller: Caller, body: JobBody, deadline: Instant },
    Txn(TxnMessage),
}

impl PartitionReplica {
    pub fn new(
        RecoveredPartition { mut applier, log, checkpoint, salvage, .. }: RecoveredPartition,
        cx: &mut Context,
    ) -> Self {
        let id = applier.partition.id();
        let saved = checkpoint.map_or(LogIndex(0), |(index, _)| index);
        let mut raft = RaftGroup::new(id.into(), log, saved, cx);
        raft.note_loaded_state(&applier.partition);
        raft.set_salvage(salvage);
        // Damage may have cost us the log that the backlog came from. If that were full, we would
        // take no entry, and no snapshot would come to empty it.
        if applier.backlog.back().is_some_and(|last| last.index() > raft.applied_index()) {
            applier.drop_backlog_through(LogIndex::MAX);
        }
        Self {
            recovered_to: raft.log_end().index,
            tear_reports: TearReports::default(),
            raft,
            applier,
            checkpoints: CheckpointScheduler::new(checkpoint.map(|(_, bytes)| bytes), cx),
            backup_log: BackupLog::default(),
            transfer: None,
            own_file_read: None,
            smaller_state: None,
            oversized_snapshot: None,
            rebuild: RebuildRecord::default(),
            is_writing_empty_checkpoint: false,
            leader_state: None,
            held: VecDeque::new(),
            requests: 0,
            scanner: Box::default(),
            snapshot_steps: Box::default(),
            load: 0,
            raft_timer: Interval::staggered(id, cx.now.instant, RAFT_TICK),
            is_ready: false,
        }
    }

    pub fn id(&self) -> RaftGroupId {
        self.applier.partition.id()
    }

    /// Gives a peer's message to Raft. A snapshot or an append that we cannot take yet is dropped,
    /// and the leader will send it again.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: message::Message,
        permits: &mut CheckpointPermits,
        cx: &mut Context,
    ) {
        self.raft.set_state_log_id(self.applier.last_applied());
        if self.raft.check_divergence(&message) {
            return;
        }
        if let message::Message::History(history) = &message {
            return self.applier.lend_events(history, cx.effects);
        }
        if let message::Message::Summary(summary) = &message {
            return self.receive_summary(from, summary, cx);
        }
        if let Some((snapshot, bytes)) = message.snapshot().zip(message.snapshot_bytes()) {
            let fits = self.has_memory_for_state(bytes, cx);
            self.oversized_snapshot = (!fits).then(|| snapshot.applied.index());
        }
        let must_wait = match message.snapshot() {
            _ if message
                .snapshot_bytes()
                .is_some_and(|it| !self.has_room_for_state(it, message.is_offer(), cx)) =>
            {
                true
            }
            Some(snapshot) => !self.prepare_to_install_snapshot(snapshot, permits, cx),
            None => message.append_commit().is_some_and(|commit| {
                self.is_backlog_full(cx)
                    || !self.raft.admit_entries(commit, message.entry_bytes(), cx)
            }),
        };
        if !must_wait {
            if message.append_commit().is_some_and(|commit| self.raft.is_behind(commit)) {
                cx.state.limits.memory.spend(message.entry_bytes());
            }
            self.raft.receive(from, message, cx);
        }
    }

    /// The bytes of the batches that this replica coordinates, or `None` unless it leads.
    pub fn bytes_in_flight(&self) -> Option<usize> {
        self.leader_state.as_ref().map(|leader_state| leader_state.bytes_in_flight())
    }

    /// The bytes of those whose home is this partition of our group.
    pub fn bytes_in_flight_for(&self, partition: PartitionId) -> usize {
        self.leader_state.as_ref().map_or(0, |it| it.bytes_in_flight_for(partition))
    }

    /// What this replica has read as a participant, if it leads.
    pub fn held_reads(&self) -> Option<HeldReads> {
        self.leader_state.as_ref().map(|it| it.held_reads(&self.applier.partition))
    }

    /// Whether we lead, and the batch needs a partition whose votes are overdue.
    pub fn would_be_stuck(&self, plan: &BatchPlan) -> bool {
        self.leader_state.as_ref().is_some_and(|it| it.would_be_stuck(plan))
    }

    /// Returns whether there are now actions to run.
    pub fn shed_stuck(&mut self, room: usize, now: Instant) -> bool {
        self.leader_state
            .as_mut()
            .is_some_and(|it| it.shed_stuck(room, &self.applier.partition, now))
    }

    /// False while we lead, and late votes limit our batches to those that are in flight.
    pub fn has_room_for_batch(&self, now: Instant) -> bool {
        self.leader_state.as_ref().is_none_or(|leader_state| leader_state.has_room_for_batch(now))
    }

    pub fn confirm_numbering(&mut self, version: u64) {
        self.leader_state.iter_mut().for_each(|it| it.numbering.confirmed = Some(version));
    }

    /// Whether we lead, and our map is not of the partition's history.
    pub fn has_foreign_map(&mut self, cx: &Context) -> bool {
        let partition = &self.applier.partition;
        self.leader_state
            .as_mut()
            .is_some_and(|it| it.numbering.conflicts(partition, &cx.state.map))
    }

    /// Holds back this leader's proposals until `end`, if we lead.
    pub fn set_pause(&mut self, end: Instant) {
        if let Some(leader_state) = &mut self.leader_state {
            leader_state.paused_until = end;
        }
    }

    pub fn awaits_round_end(&self) -> bool {
        self.raft.transferee().is_some()
            || self.leader_state.as_ref().is_some_and(|it| it.awaits_round_end())
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        self.leader_state.as_ref().is_some_and(|it| now < it.paused_until)
    }

    /// Proposes the command if we lead in `term`.
    pub fn propose_for_tier(&mut self, term: Term, command: Box<TierCommand>) {
        if let Some(leader_state) = self.leader_state.as_mut().filter(|it| it.term == term) {
            leader_state.propose(PartitionCommand::Tier(command));
        }
    }

    /// The time for a Cut's entry.
    pub fn time_for_cut(&self, cx: &Context) -> TimeBounds {
        let leader_state = self.leader_state.as_ref();
        leader_state.map(|it| it.time_for_cut(cx)).unwrap_or_default()
    }

    /// Handles the input if we lead. Otherwise redirects it to the leader, or holds it until there
    /// is one.
    pub fn admit(&mut self, input: LeaderInput, cx: &mut Context) {
        let now = cx.now.instant;
        let (id, leader) = (self.applier.partition.id(), self.raft.leader());
        let is_open = self.raft.is_leader() && self.raft.transferee().is_none();
        let is_foreign = matches!(&input, LeaderInput::Txn(txn) if txn.reservation > 0
            && !self.applier.partition.reservations().has_version(txn.reservation));
        if is_open && self.leader_state.is_some() && (is_foreign || self.has_foreign_map(cx)) {
            return input.refuse(BUSY, cx);
        }
        let leader_state = self.leader_state.as_mut().filter(|_| is_open);
        self.requests += u64::from(leader_state.is_some());
        match (input, leader_state, leader.filter(|leader| *leader != cx.id())) {
            (LeaderInput::Job { caller, deadline, .. }, ..) if deadline <= now => {
                cx.refuse(caller, BUSY);
            }
            (LeaderInput::Job { caller, body, deadline }, Some(leader_state), _) => {
                leader_state.submit(caller, body, deadline, &self.applier.partition, cx);
            }
            (LeaderInput::Txn(txn), Some(leader_state), _)
                if !self.scanner.holds_back(&txn.message, cx) =>
            {
                let reads = &mut cx.state.read_budget;
                leader_state.receive(txn.from, txn.message, reads, &self.applier.partition, now);
            }
            (LeaderInput::Job { caller, .. }, ..)
                if !self.raft.is_leader() && !self.raft.is_candidate() =>
            {
                let leader = leader.or(self.raft.transferee());
                cx.refuse(caller, NotAttempted::not_leader(id, leader));
            }
            (LeaderInput::Txn(txn), _, Some(leader)) => {
                if !txn.relayed {
                    let relayed = TxnMessage { relayed: true, ..txn };
                    cx.send(leader, id.into(), PeerMessage::Txn(relayed));
                }
            }
            (input, ..) if self.held.len() < HELD_MAX => self.held.push_back((now, input)),
            (input, ..) => input.refuse(self.refusal_of_held(cx), cx),
        }
    }

    /// A rebooted node may wait for the time for longer than a call lasts. That is not overload, and a
    /// client that heard "busy" would go on shedding calls after the wait has ended.
    /// One that heard "unavailable" would spend its retry budget, and give up long before its deadline.
    fn refusal_of_held(&self, cx: &Context) -> NotAttempted {
        match cx.state.clock {
            Some(_) => BUSY,
            None => NotAttempted::not_leader(self.id(), None),
        }
    }

    /// Runs the timers. Returns whether the replica now has work for [`Self::process_ready`].
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        while self.held.front().is_some_and(|(since, _)| cx.now.instant - *since > HOLD_TIMEOUT) {
            let (_, input) = self.held.pop_front().expect("it is there");
            input.refuse(self.refusal_of_held(cx), cx);
        }
        self.raft.retry_read_index(cx);
        let raft_has_work = self.raft.tick_fast_election(cx) | self.advance_snapshot_steps(cx);
        self.scanner.tick(&mut self.applier.partition, cx);
        let partition = &self.applier.partition;
        self.tear_reports.tick(partition, cx);
        let leader_has_work = self.leader_state.as_mut().is_some_and(|it| it.tick(partition, cx));
        raft_has_work || leader_has_work
    }

    /// Tells two-phase commit that these partitions have new leaders. Returns whether the replica
    /// may now have work for [`Self::process_ready`].
    pub fn on_leaders_changed(
        &mut self,
        new_leaders: &BTreeSet<RaftGroupId>,
        now: Instant,
    ) -> bool {
        self.leader_state
            .as_mut()
            .is_some_and(|it| it.on_leaders_changed(new_leaders, &self.applier.partition, now))
    }

    /// Serves reads, proposes, replicates and applies, and repeats that until nothing more can
    /// happen without another input.
    pub fn process_ready(&mut self, routes: &mut LeaderRoutes, cx: &mut Context) {
        if self.raft.has_diverged() && !self.start_over(routes, cx) {
            return;
        }
        if self.raft.is_rebuilding() {
            self.advance_rebuild(cx);
        }
        loop {
            self.update_leader_state(routes, cx);
            if let Some(leader_state) = &mut self.leader_state {
                let partition = &self.applier.partition;
                leader_state.advance_rounds(partition, &mut self.raft, cx);
                leader_state.serve_reads(partition, &self.raft, cx);
                self.scanner.serve(&mut leader_state.reads.scans, &mut self.applier.partition, cx);
                let partition = &self.applier.partition;
                let is_ending = self.raft.transferee().is_some();
                if is_ending {
                    leader_state.flush_lingering(partition, routes, cx);
                }
                leader_state.run_actions(partition, routes, cx);
                leader_state.advance_rounds(partition, &mut self.raft, cx);
                while self.raft.can_propose()
                    && let Some(entry) = leader_state.next_entry(partition, cx)
                {
                    assert_eq!(leader_state.term, self.raft.term(), "a command outlived its term");
                    self.raft.propose(entry, cx);
                }
                // The successor must get every command, and some wait for the end of the round.
                if is_ending && !cx.state.is_mid_round {
                    self.raft.advance_leader_transfer(leader_state.reads.are_confirmed());
                }
            } else if self.raft.transferee().is_some() {
                self.raft.advance_leader_transfer(true);
            }
            self.raft.set_state_log_id(self.applier.last_applied());
            let state = self.applier.last_applied();
            self.applier.name_epoch(|| self.raft.first_term_of_epoch(state), cx.effects);
            self.applier.record_history(&mut self.raft);
            // What follows a truncation is new, though the log once went further.
            let end = self.raft.log_end().index;
            self.recovered_to =
                if self.raft.is_proven() { self.recovered_to.min(end) } else { end };
            let Some(ready) = self.raft.advance(cx) else { return };
            let now = cx.now.instant;
            if let Some((index, _)) = ready.snapshot {
                self.applier.drop_backlog_through(index);
            }
            self.applier.note_current_term(self.raft.term());
            self.applier.note_leadership(self.leader_state.is_some());
            for index in ready.indexes() {
                let entry = self.raft.entry(index);
                self.load += entry.payload.len();
                if let Some(transfer) = &mut self.transfer {
                    transfer.note_committed(entry.payload.len(), cx);
                }
                let (mut cut, mut snapshot, mut point) = (None, None, None);
                let observe = |output, partition: &Partition| {
                    if let ApplyOutput::Cut(id) = output {
                        if entry.index() <= self.recovered_to {
                            return;
                        }
                        self.checkpoints.hold_cut(id, partition, now);
                        let ends = partition
                            .layout()
                            .split_offsets(partition.id(), partition.next_offsets());
                        cut = Some(ends.map(move |(partition, next_offsets)| {
                            Effect::Events(EventsChange::Cut { id, partition, next_offsets })
                        }));
                    } else if let ApplyOutput::RestorePoint(applied) = output {
                        point = Some(applied);
                    } else if let ApplyOutput::Snapshot(command) = output {
                        snapshot = Some(command);
                    } else if let Some(leader_state) = &mut self.leader_state {
                        leader_state.observe(output, partition, now);
                    }
                };
                self.applier.apply(entry, cx.effects, observe).expect("a leader wrote it");
                cx.effects.extend(cut.into_iter().flatten());
                self.backup_log.push(entry, point, now);
                if let Some(command) = snapshot {
                    self.on_snapshot_command(&command, cx);
                }
            }
            self.raft.evict(false, cx);
        }
    }

    pub fn status(&self, cx: &Context) -> LocalReplicaStatus {
        let stats = self.applier.partition.stats();
        let now = cx.cluster_time().map(|time| time.earliest);
        let (mut status, partition) = (self.raft.status(cx), &self.applier.partition);
        if self.is_state_behind_log() {
            status.recovery.last_entry = (partition.term(), partition.index());
        }
        status.lacks_memory |= self.oversized_snapshot.is_some_and(|it| it > status.last_index)
            || self.transfer.as_ref().is_some_and(|transfer| transfer.lacks_memory());
        LocalReplicaStatus {
            bytes: stats.bytes as u64,
            keys: stats.keys as u64,
            table_bytes: partition.table_bytes(),
            request_ids: stats.request_ids as u64,
            intents: stats.intents as u64,
            oldest_intent: now.zip(stats.oldest_intent).map(|(now, since)| now - since),
            torn_batches: if is_torn(partition, &cx.state.map) {
                stats.torn_batches.max(1) as u64
            } else {
                0
            },
            records: stats.records as u64,
            bytes_in_flight: self.bytes_in_flight().unwrap_or(0) as u64,
            requests: self.requests,
            serving: self.leader_state.is_some(),
            has_keys_in_doubt: (self.leader_state.as_ref())
                .is_some_and(|it| it.has_keys_in_doubt(partition, cx)),
            refused_numbers: (self.leader_state.iter())
                .flat_map(|_| cx.state.map.catalog.collections())
                .filter(|&(_, it)| partition.has_dropped(it))
                .map(|(_, it)| it.number())
                .collect(),
            ..status
        }
    }

    /// Answers everyone who still waits, and drops the replica.
    pub fn close(mut self, routes: &mut LeaderRoutes, cx: &mut Context) {
        self.snapshot_steps.refuse(Instant(u64::MAX), &BUSY, cx);
        if let Some(leader_state) = self.leader_state {
            leader_state.step_down(None, &self.applier.partition, routes, cx);
        }
        for (_, input) in self.held {
            input.refuse(BUSY, cx);
        }
    }

    /// Discards the state, the checkpoint and the log of a replica that has diverged, and its events
    /// unless [some are shared](super::shared_events). Returns whether that is done.
    ///
    /// The checkpoint is first replaced with an empty one, and synced. If a crash could bring it
    /// back beside the new log, replay would apply new entries to it.
    fn start_over(&mut self, routes: &mut LeaderRoutes, cx: &mut Context) -> bool {
        self.update_leader_state(routes, cx);
        if self.checkpoints.is_busy() || self.checkpoints.waits_for_room(cx) {
            return false;
        }
        (self.checkpoints, self.transfer) = (CheckpointScheduler::new(None, cx), None);
        self.own_file_read = None;
        self.is_writing_empty_checkpoint = !self.is_writing_empty_checkpoint;
        if self.is_writing_empty_checkpoint {
            let empty =
                Partition::new(self.id(), cx.state.map.layout(), cx.state.map.settings.id_window);
            let gap = self.raft.divergence().expect("only a replica that has diverged starts over");
            self.applier.start_over(gap, empty);
            self.applier.leave_epoch(cx.effects);
            self.checkpoints.begin(&mut self.applier.partition, &self.raft, cx);
            return false;
        }
        self.raft.discard_diverged(LogIndex(0), cx);
        if self.applier.former_gap().is_none() {
            cx.effects.extend(Effect::discard(self.id(), cx.state.map.layout()));
        }
        true
    }

    /// Creates or drops the leader state to match Raft's role, and retries the held inputs once
    /// there is a leader.
    fn update_leader_state(&mut self, routes: &mut LeaderRoutes, cx: &mut Context) {
        // A leader must not propose until it knows cluster time, because each entry carries that
        // time.
        let term = self.raft.established_term().filter(|_| cx.state.clock.is_some());
        if let Some(ended) =
            self.leader_state.take_if(|leader_state| Some(leader_state.term) != term)
        {
            let successor = self.raft.leader().or(self.raft.transferee());
            ended.step_down(successor, &self.applier.partition, routes, cx);
        }
        if let (None, Some(term)) = (&self.leader_state, term) {
            if cx.peers(self.id().into()).is_empty() {
                // A lone replica has no peer to tell it that its log lost its last entries, so the
                // event store may be ahead of the state.
                self.applier.truncate_events(cx.effects);
            }
            self.record_unsettled();
            super::tier::announce_leading(&self.applier.partition, term, cx.effects);
            self.leader_state = Some(Box::new(LeaderState::new(term, &self.applier.partition, cx)));
        }
        let is_led = self.raft.leader().is_some() && !self.raft.is_leader();
        if is_led || (self.leader_state.is_some() && self.raft.transferee().is_none()) {
            for (_, input) in std::mem::take(&mut self.held) {
                self.admit(input, cx);
            }
        }
    }
}

impl LeaderInput {
    /// Refuses a job. A transaction message is just dropped, because its sender will repeat it.
    fn refuse(self, why: NotAttempted, cx: &mut Context) {
        if let Self::Job { caller, .. } = self {
            cx.refuse(caller, why);
        }
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Entry;

    use super::*;
    use crate::WorkerId;
    use crate::fixture::{NOW, worker_state};

    #[test]
    fn a_backlog_that_has_outlived_its_log_holds_no_entry_back() {
        let state = &mut worker_state(WorkerId(1));
        let mut recovered = RecoveredPartition::empty(RaftGroupId(0), state);
        let data = vec![0; state.config.backlog_bytes + 1].into();
        let entry = Entry { term: 1, index: 5, data, ..Entry::default() }.into();
        recovered.applier.apply(&entry, &mut Vec::new(), |_, _| {}).unwrap();
        let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
        assert!(!PartitionReplica::new(recovered, cx).is_backlog_full(cx));
    }
}
