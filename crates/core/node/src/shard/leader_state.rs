//! The state that a Raft group's leader holds for one term.
//!
//! It connects two-phase commit ([`TxnLeader`]) to the Raft log and to other leaders, and it serves
//! reads. None of it outlives the term, so a command is only ever proposed in the term in which it
//! was made.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_commit::{BatchPlan, HeldReads, TxnContext, TxnLeader};
use kore_control::GroupId;
use kore_model::{
    FenceChange, Instant, Invalid, LogIndex, NodeId, NotAttempted, PartitionId, RaftGroupId, Term,
    Timestamp,
};
use kore_partition::{
    ApplyOutput, EntryBuilder, IdLifetime, RaftGroupCommand, RaftGroupState, TimeBounds,
};

use super::drop_check::DropCheck;
use super::leader_host::{LeaderHost, LeaderOutput, Requester};
use super::numbering::NumberingCheck;
use super::reads::{PendingRead, ReadQueue};
use super::receipts::ReceiptAllowance;
use super::rounds::Rounds;
use super::time::node_time;
use super::unlogged_reads::{ReadingBatch, RowsAnswer, RowsQuestion, UnloggedReads};
use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::job::{JobBody, ReadQuery};
use crate::letter::LetterSource;
use crate::replica::RaftGroup;
use crate::state::LogFill;
use crate::{Caller, Effect};

/// How often the leader looks for expired rows and dropped collections, and so how late an expiry
/// may be. Each check that finds something costs a command.
const EXPIRY_PERIOD: Duration = Duration::from_millis(100);
/// How often the control group is told of a drop, for as long as it keeps the name reserved.
const DROP_REPORT_PERIOD: Duration = Duration::from_millis(500);
/// The answer to a request that is shed.
pub(super) const BUSY: NotAttempted = NotAttempted::Busy { retry_after: Duration::from_millis(20) };

/// A leader's batches in flight, pending reads and pending entries.
pub(super) struct LeaderState {
    pub term: Term,
    output: LeaderOutput,
    pub reads: ReadQueue,
    unlogged: UnloggedReads,
    txn_leader: TxnLeader<Requester>,
    expiry_timer: Interval,
    drop_report_timer: Interval,
    pub numbering: NumberingCheck,
    pub drops: DropCheck,
    receipts: ReceiptAllowance,
    /// No entry is proposed until then, because a backup is taking its cut.
    pub paused_until: Instant,
}

impl LeaderState {
    pub fn new(term: Term, state: &RaftGroupState, cx: &mut Context) -> Self {
        let (mut output, mut numbering) = (LeaderOutput::new(state), NumberingCheck::default());
        numbering.agrees(state, &cx.state.map);
        let mut host =
            LeaderHost { output: &mut output, reservation: numbering.settled, state, cx };
        let txn_leader = TxnLeader::new(term, &mut host.context());
        let expiry_timer = Interval::staggered(state.id(), cx.now.instant, EXPIRY_PERIOD);

        Self {
            term,
            output,
            reads: ReadQueue::default(),
            unlogged: UnloggedReads::default(),
            txn_leader,
            expiry_timer,
            drop_report_timer: Interval::default(),
            numbering,
            drops: DropCheck::default(),
            receipts: ReceiptAllowance::default(),
            paused_until: Instant::default(),
        }
    }

    pub fn submit(
        &mut self,
        caller: Caller,
        body: JobBody,
        deadline: Instant,
        commit: LogIndex,
        state: &RaftGroupState,
        cx: &mut Context,
    ) {
        // The other queries are those of replicas, and of batches that may have committed.
        if let JobBody::Read(query) | JobBody::UnconfirmedRead(query) = &body
            && matches!(query, ReadQuery::Row(_) | ReadQuery::Scan(..) | ReadQuery::EndOffset(_))
            && let Some(refusal) = refusal_for_standby(state, cx)
        {
            return cx.refuse(caller, refusal);
        }
        match body {
            // A batch whose ID is from the future must not run, because its outcome would have to
            // be kept until then. But it may already have run while the clocks were ahead, so "not
            // attempted" could be false. Look its outcome up instead.
            JobBody::Batch(plan) if is_from_future(&plan, cx) => {
                if plan.home() == state.id() {
                    let lookup = plan.lookup().into();
                    self.coordinate(Requester::Batch(caller), lookup, deadline, state, cx);
                } else {
                    cx.refuse(caller, NotAttempted::not_leader(plan.home(), None));
                }
            }
            JobBody::Batch(plan) => {
                match refusal_for_standby(state, cx)
                    .or_else(|| cx.refusal_for_limits(&plan))
                    .or_else(|| Some(super::drop_check::refusal(plan.first_dropped(state)?, cx)))
                    .or_else(|| {
                        let stream = plan.dropped_stream_of_offsets(state)?;
                        Some(Invalid::UnknownStream(stream.to_string().into()).into())
                    })
                    .or_else(|| (!self.receipts.admit(&plan, state, cx)).then_some(BUSY))
                {
                    // A retry adds nothing, and must get its outcome. Only home looks that up.
                    Some(_) if plan.home() != state.id() => {
                        cx.refuse(caller, NotAttempted::not_leader(plan.home(), None));
                    }
                    Some(refusal) => match plan.refused(refusal.clone()) {
                        Some(plan) => {
                            let plan = plan.into();
                            self.coordinate(Requester::Batch(caller), plan, deadline, state, cx)
                        }
                        None => cx.refuse(caller, refusal),
                    },
                    None if plan.only_reads() => {
                        let ours = self.source(state, cx);
                        let batch = ReadingBatch { caller, plan, deadline };
                        let declined = self.unlogged.begin(batch, self.term, ours, cx);
                        self.lock_and_read(declined, state, cx);
                    }
                    None => self.coordinate(Requester::Batch(caller), plan, deadline, state, cx),
                }
            }
            JobBody::Read(_) | JobBody::UnconfirmedRead(_) if self.reads.is_full() => {
                cx.refuse(caller, BUSY)
            }
            JobBody::Read(query) => {
                let read = PendingRead { caller, query, deadline, is_unconfirmed: false };
                self.reads.push(read, commit, &mut self.output.rounds)
            }
            JobBody::UnconfirmedRead(query) => {
                // A row with a TTL needs our own round, which can begin at once if the row is here.
                let is_unconfirmed =
                    !matches!(&query, ReadQuery::Row(key) if state.has_ttl(key.into()));
                let read = PendingRead { caller, query, deadline, is_unconfirmed };
                self.reads.push(read, commit, &mut self.output.rounds)
            }
            JobBody::Term | JobBody::FollowerPage(..) | JobBody::Cut(_) | JobBody::Snapshot(_) => {
                unreachable!("the shard answers it, whoever leads")
            }
            JobBody::AlterCluster(_) => unreachable!("metadata changes are for the control group"),
        }
    }

    pub fn propose(&mut self, command: RaftGroupCommand, cx: &Context) {
        self.output.propose(command, cx);
    }

    pub fn rounds(&self) -> &Rounds {
        &self.output.rounds
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.txn_leader.bytes_in_flight()
    }

    pub fn bytes_in_flight_for(&self, partition: PartitionId) -> usize {
        self.txn_leader.bytes_in_flight_for(partition)
    }

    pub fn has_keys_in_doubt(&self, state: &RaftGroupState, cx: &Context) -> bool {
        self.output.time.now(cx).is_some_and(|now| state.has_late_rows_due(now.earliest))
    }

    pub fn held_reads(&self, state: &RaftGroupState) -> HeldReads {
        self.txn_leader.held_reads(state)
    }

    pub fn would_be_stuck(&self, plan: &BatchPlan) -> bool {
        self.txn_leader.would_be_stuck(plan)
    }

    /// Returns whether there is now work.
    pub fn shed_stuck(&mut self, room: usize, state: &RaftGroupState, cx: &mut Context) -> bool {
        self.call(state, cx, |leader, cx| leader.shed_stuck(room, cx));
        self.has_work()
    }

    pub fn batches_in_flight(&self) -> usize {
        self.txn_leader.batches_in_flight()
    }

    pub fn has_room_for_batch(&self, now: Instant) -> bool {
        self.output.vote_window.has_room(self.txn_leader.batches_in_flight(), now)
    }

    /// Returns `None` if the letter is malformed.
    #[inline(always)]
    pub fn receive(
        &mut self,
        from: RaftGroupId,
        letter: &[u8],
        state: &RaftGroupState,
        cx: &mut Context,
    ) -> Option<()> {
        self.call(
            state,
            cx,
            #[inline(always)]
            |leader, cx| leader.receive(from, letter, cx),
        )
    }

    /// Tells two-phase commit the result of an applied command.
    #[inline(always)]
    pub fn observe(&mut self, output: ApplyOutput, state: &RaftGroupState, cx: &mut Context) {
        match output {
            ApplyOutput::SweepCutShort => self.expiry_timer = Interval::default(),
            ApplyOutput::Leapt => self.output.time.note_leap_applied(),
            output => self.call(
                state,
                cx,
                #[inline(always)]
                |leader, cx| leader.observe(output, cx),
            ),
        }
    }

    /// Returns whether there is now work.
    pub fn on_leaders_changed(
        &mut self,
        new_leaders: &BTreeSet<RaftGroupId>,
        state: &RaftGroupState,
        cx: &mut Context,
    ) -> bool {
        self.call(state, cx, |leader, cx| leader.on_leader_changes(new_leaders, cx));
        self.has_work()
    }

    /// Sends and proposes everything that could otherwise wait, because leadership is about to be
    /// transferred.
    pub fn flush_lingering(&mut self, state: &RaftGroupState, cx: &mut Context) {
        self.call(state, cx, TxnLeader::flush_forgets);
        self.output.entries.stop_lingering(cx.now.instant);
        self.paused_until = cx.now.instant;
    }

    pub fn receive_rows_question(
        &mut self,
        question: RowsQuestion,
        commit: LogIndex,
        state: &RaftGroupState,
        cx: &mut Context,
    ) {
        let ours = self.source(state, cx);
        if !self.numbering.accepts(question.source.reservation, state, &cx.state.map)
            || refusal_for_standby(state, cx).is_some()
        {
            return question.decline(ours, cx);
        }
        let round = || self.output.rounds.want();
        self.unlogged.receive_question(question, round, commit, state, ours, cx);
    }

    pub fn receive_rows_answer(
        &mut self,
        answer: RowsAnswer,
        state: &RaftGroupState,
        cx: &mut Context,
    ) {
        let ours = self.source(state, cx);
        let declined = self.unlogged.receive_answer(answer, ours, cx);
        self.lock_and_read(declined, state, cx);
    }

    /// The batches may have been admitted as reads, which do not wait for room in the log.
    fn lock_and_read(
        &mut self,
        batches: impl IntoIterator<Item = ReadingBatch>,
        state: &RaftGroupState,
        cx: &mut Context,
    ) {
        for ReadingBatch { caller, plan, deadline } in batches {
            if cx.log_fill() == LogFill::Roomy {
                self.coordinate(Requester::Batch(caller), plan, deadline, state, cx);
            } else {
                cx.refuse(caller, BUSY);
            }
        }
    }

    fn source(&mut self, state: &RaftGroupState, cx: &mut Context) -> LetterSource {
        self.host(state, cx).source()
    }

    pub fn serve_reads(&mut self, state: &RaftGroupState, raft: &RaftGroup, cx: &mut Context) {
        let confirmed = self.output.rounds.confirmed();
        if self.unlogged.has_confirmed(confirmed) {
            let (time, ours) = (self.output.time.read_time(state, cx), self.source(state, cx));
            self.unlogged.serve((confirmed, raft.applied_index()), state, time, ours, cx);
        }
        if !self.reads.has_confirmed(confirmed) {
            return;
        }
        let time = self.output.time.read_time(state, cx);
        let locking = self.reads.serve(state, raft, &mut self.output.rounds, time, cx);
        for (caller, plan, deadline) in locking {
            self.coordinate(Requester::Get(caller), plan.into(), deadline, state, cx);
        }
    }

    /// Returns whether there is now work.
    pub fn tick(&mut self, state: &RaftGroupState, cx: &mut Context) -> bool {
        let now = cx.now.instant;
        let overdue = self.unlogged.take_overdue(now);
        self.lock_and_read(overdue, state, cx);
        self.call(state, cx, TxnLeader::tick);
        if self.reads.is_waiting() {
            self.reads.refuse_doubtful(state, self.output.time.read_time(state, cx), cx);
        }
        self.reads.refuse(now, &NotAttempted::unavailable(state.id()), cx);
        self.output.vote_window.set_round_trip(cx.state.health.round_trip);
        self.output.vote_window.note_disk_wait(cx.disk_wait());
        let hot = self.output.hot_detector.take_due(now, cx.state.config.hot_batches_per_second);
        cx.effects.extend(hot.into_iter().map(Effect::Hot));
        if self.expiry_timer.is_due(now, EXPIRY_PERIOD) {
            let due = self.output.time.now(cx).map(|now| now.earliest);
            let due = due.filter(|&now| state.has_expired(now) && !cx.defers_to_standby());
            let expire = due.map(|now| sweep(state, now, cx));
            let commands = expire.into_iter().chain(self.numbering.reconcile(state, cx));
            commands.for_each(|command| self.output.propose(command, cx));
            if !self.numbering.conflicts(state, &cx.state.map) {
                self.follow_drops(state, cx);
                self.drops.find_lost_drops(state, cx);
            }
        }
        if let Some(confirm) = self.output.time.confirm(state, cx) {
            self.propose(confirm, cx);
        }
        self.has_work()
            || self.output.entries.is_due(now)
            || !self.reads.scans.is_empty()
            // A lone voter's round ends as it begins, with no message that would bring us back.
            || self.reads.has_unserved(self.output.rounds.confirmed())
            || self.unlogged.has_confirmed(self.output.rounds.confirmed())
            || self.output.time.now(cx).is_none()
    }

    /// Logs the drops that the map shows, and reports those that the control group waits for.
    fn follow_drops(&mut self, state: &RaftGroupState, cx: &mut Context) {
        let map = &cx.state.map;
        let agrees = self.numbering.agrees(state, map);
        let dropped = self.drops.left_over(state, map, agrees).into_iter();
        // Drop even a collection that has no data here, so that it never gets any.
        let (mut logged, unlogged): (Vec<_>, Vec<_>) =
            map.pending_drops().partition(|&it| state.has_dropped(it));
        let commands = dropped.chain(unlogged).map(RaftGroupCommand::Drop);
        commands.for_each(|command| self.output.propose(command, cx));
        // The report lets the drop be acknowledged, after which no batch may commit to the name.
        logged.retain(|&it| !state.has_vote_on(it));
        if !logged.is_empty() && self.drop_report_timer.is_due(cx.now.instant, DROP_REPORT_PERIOD) {
            let highest = state.highest_number();
            for node in cx.replicas(GroupId::Control).to_vec() {
                let report = PeerMessage::Dropped(state.id(), logged.clone(), highest);
                cx.send(node, GroupId::Control, report);
            }
        }
    }

    /// Ends and begins ReadIndex rounds.
    pub fn advance_rounds(
        &mut self,
        state: &RaftGroupState,
        raft: &mut RaftGroup,
        cx: &mut Context,
    ) {
        self.output.time.advance(&mut self.output.rounds, state, raft, cx);
        if self.output.time.has_held_votes() {
            self.host(state, cx).release_votes();
        }
    }

    /// Tells the homes of the attempts that we have begun as a remote coordinator.
    pub fn announce_attempts(&mut self, state: &RaftGroupState, cx: &mut Context) {
        self.host(state, cx).announce_all();
    }

    #[inline]
    pub fn has_work(&self) -> bool {
        self.output.has_work()
    }

    /// Whether the end of the round may have an entry to propose, or a ReadIndex to begin.
    pub fn awaits_round_end(&self) -> bool {
        !self.output.entries.is_empty() || self.output.rounds.is_wanted()
    }

    /// Takes the next entry to propose, if one is due. A lingering Resolve is due at once if a read
    /// or a batch may be waiting for it.
    pub fn next_entry(
        &mut self,
        state: &RaftGroupState,
        raft: &RaftGroup,
        cx: &Context,
    ) -> Option<Vec<u8>> {
        self.output.entries.note_seen();
        if cx.state.is_mid_round || cx.now.instant < self.paused_until {
            return None;
        }
        if let Some((leap, time)) = self.output.time.take_leap() {
            return Some(EntryBuilder::new(&leap).finish(time));
        }
        let is_wanted = !self.output.entries.is_empty()
            && (self.output.entries.is_due(cx.now.instant)
                || self.reads.is_waiting()
                || state.has_queue());
        if !is_wanted {
            return None;
        }
        let (time, round) = (self.output.time.stamp(raft, cx)?, self.output.rounds.confirmed());
        self.output
            .entries
            .pop(time, round, || self.output.time.may_date_by(time, &mut self.output.rounds))
    }

    /// The time for an entry that is proposed apart from the others. It is zero, which leaves the
    /// log's time as it is, if a Leap must come first.
    pub fn time_for_cut(&self, cx: &Context) -> TimeBounds {
        self.output.time.now(cx).unwrap_or_default()
    }

    /// Answers everyone who still waits, and points them to `leader`.
    pub fn step_down(mut self, leader: Option<NodeId>, state: &RaftGroupState, cx: &mut Context) {
        let (output, reservation) = (&mut self.output, self.numbering.settled);
        self.txn_leader
            .resign(leader, &mut LeaderHost { output, reservation, state, cx }.context());
        let refusal = NotAttempted::not_leader(state.id(), leader);
        self.reads.refuse(Instant(u64::MAX), &refusal, cx);
        self.unlogged.refuse(&refusal, cx);
    }

    fn coordinate(
        &mut self,
        requester: Requester,
        plan: Box<BatchPlan>,
        deadline: Instant,
        state: &RaftGroupState,
        cx: &mut Context,
    ) {
        let arrived = node_time(cx).at(cx.now.instant).latest;
        self.call(state, cx, |leader, cx| leader.submit(requester, plan, arrived, deadline, cx));
    }

    #[inline(always)]
    fn call<T>(
        &mut self,
        state: &RaftGroupState,
        cx: &mut Context,
        call: impl FnOnce(&mut TxnLeader<Requester>, &mut TxnContext<Requester>) -> T,
    ) -> T {
        let (output, reservation) = (&mut self.output, self.numbering.settled);
        call(&mut self.txn_leader, &mut LeaderHost { output, reservation, state, cx }.context())
    }

    fn host<'a, 'b>(
        &'a mut self,
        state: &'a RaftGroupState,
        cx: &'a mut Context<'b>,
    ) -> LeaderHost<'a, 'b> {
        LeaderHost { output: &mut self.output, reservation: self.numbering.settled, state, cx }
    }
}

fn sweep(state: &RaftGroupState, now: Timestamp, cx: &mut Context) -> RaftGroupCommand {
    let all = &cx.state.map.catalog.indexes;
    let indexes = state.tables_due(now).filter_map(|it| Some(all.get(&it)?.len())).max();
    let (at, has_memory) = ((cx.now.instant, cx.state.wal.written()), cx.has_spare_memory());
    RaftGroupCommand::SweepWithin(cx.state.sweep_budget.take(at, indexes.unwrap_or(0), has_memory))
}

/// A node with no site lease says that it does not lead, so that clients wait for the lease.
fn refusal_for_standby(state: &RaftGroupState, cx: &Context) -> Option<NotAttempted> {
    if state.is_fenced() || cx.state.map.standby.is_fenced() {
        return Some(FenceChange::refusal());
    }
    cx.defers_to_standby().then(|| NotAttempted::not_leader(state.id(), None))
}

/// Whether the batch's generated ID claims a time that is more than an ID window ahead.
fn is_from_future(plan: &BatchPlan, cx: &Context) -> bool {
    let now = node_time(cx).latest_client_time(cx.now.instant);
    let horizon = now + cx.state.map.settings.id_window;
    let lifetime = plan.id().map(|id| id.lifetime);
    matches!(lifetime, Some(IdLifetime::Generated { created }) if created > horizon)
}

#[cfg(test)]
mod tests {
    use kore_model::{Response, TableId};
    use kore_partition::RowKey;

    use super::*;
    use crate::WorkerId;
    use crate::fixture::{NOW, worker_state};
    use crate::local_message::LocalMessage;

    /// Nobody answers the batch's questions, so it must lock once it is overdue.
    #[test]
    fn a_batch_of_reads_takes_no_lock_while_the_log_is_crowded() {
        for fill in [LogFill::Roomy, LogFill::Crowded] {
            let worker = &mut worker_state(WorkerId(1));
            worker.clock = Some(kore_time::NodeTime::of_wall(NOW.wall, NOW.instant));
            worker.log_gauge.learn(&LocalMessage::LogFill(WorkerId(2), fill), WorkerId(1));
            let layout = worker.map.layout();
            let state = RaftGroupState::new(RaftGroupId(0), layout, worker.map.settings.id_window);
            let cx = &mut Context { now: NOW, state: worker, effects: &mut Vec::new() };
            let mut leader = LeaderState::new(Term(1), &state, cx);
            let plan = BatchPlan::read(layout, RowKey { table: TableId(1), bytes: "key".into() });
            let (body, deadline) = (JobBody::Batch(plan.into()), Instant(u64::MAX));
            leader.submit(Caller(1), body, deadline, LogIndex(0), &state, cx);
            assert_eq!(leader.batches_in_flight(), 0);
            cx.now.instant = NOW.instant + Duration::from_secs(1);
            leader.tick(&state, cx);
            let is_refused = cx.effects.iter().any(|it| {
                matches!(it, Effect::Reply { response, .. } if *response == Response::NotAttempted(BUSY))
            });
            let expected = if fill == LogFill::Roomy { (1, false) } else { (0, true) };
            assert_eq!((leader.batches_in_flight(), is_refused), expected);
        }
    }
}
