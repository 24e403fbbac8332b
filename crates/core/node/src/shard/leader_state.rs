//! The state that a Raft group's leader holds for one term.
//!
//! It connects two-phase commit ([`TxnLeader`]) to the Raft log and to other leaders, and it serves
//! reads. None of it outlives the term, so a command is only ever proposed in the term in which it
//! was made.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_commit::{BatchPlan, HeldReads, Message, ReadBudget, TxnAction, TxnContext, TxnLeader};
use kore_control::GroupId;
use kore_model::{
    FenceChange, Instant, Invalid, LogIndex, NodeId, NotAttempted, PartitionId, RaftGroupId,
    Response, Term,
};
use kore_partition::{
    ApplyOutput, EntryBuilder, IdLifetime, RaftGroupCommand, RaftGroupState, TimeBounds,
};

use super::drop_check::DropCheck;
use super::entry::PendingEntries;
use super::hot_partition::HotPartitionDetector;
use super::numbering::NumberingCheck;
use super::reads::{PendingRead, ReadQueue};
use super::receipts::ReceiptAllowance;
use super::rounds::Rounds;
use super::routes::LeaderRoutes;
use super::time::{LeaderTime, node_time};
use super::vote_window::VoteWindow;
use crate::context::{Context, Interval};
use crate::envelope::{PeerMessage, TxnMessage};
use crate::job::{JobBody, ReadQuery};
use crate::replica::RaftGroup;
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
    entries: PendingEntries,
    time: LeaderTime,
    pub rounds: Rounds,
    pub reads: ReadQueue,
    txn_leader: TxnLeader<Requester>,
    actions: Vec<TxnAction<Requester>>,
    expiry_timer: Interval,
    drop_report_timer: Interval,
    pub numbering: NumberingCheck,
    pub drops: DropCheck,
    hot_detector: HotPartitionDetector,
    vote_window: VoteWindow,
    receipts: ReceiptAllowance,
    /// No entry is proposed until then, because a backup is taking its cut.
    pub paused_until: Instant,
}

/// The client that waits for a batch. A get that needs a lock runs as a batch too, but is answered
/// with a row.
#[derive(Clone, Copy, Debug)]
enum Requester {
    Batch(Caller),
    Get(Caller),
}

impl LeaderState {
    pub fn new(term: Term, state: &RaftGroupState, cx: &Context) -> Self {
        let now = cx.now.instant;
        let mut actions = Vec::new();
        let txn_leader =
            TxnLeader::new(term, &mut TxnContext { now, state, actions: &mut actions });
        let expiry_timer = Interval::staggered(state.id(), now, EXPIRY_PERIOD);

        Self {
            term,
            entries: PendingEntries::default(),
            time: LeaderTime::new(state),
            rounds: Rounds::default(),
            reads: ReadQueue::default(),
            txn_leader,
            actions,
            expiry_timer,
            drop_report_timer: Interval::default(),
            numbering: NumberingCheck::default(),
            drops: DropCheck::default(),
            hot_detector: HotPartitionDetector::default(),
            vote_window: VoteWindow::default(),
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
                    let lookup = plan.lookup();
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
                            self.coordinate(Requester::Batch(caller), plan, deadline, state, cx)
                        }
                        None => cx.refuse(caller, refusal),
                    },
                    None => self.coordinate(Requester::Batch(caller), plan, deadline, state, cx),
                }
            }
            JobBody::Read(_) | JobBody::UnconfirmedRead(_) if self.reads.is_full() => {
                cx.refuse(caller, BUSY)
            }
            JobBody::Read(query) => {
                let read = PendingRead { caller, query, deadline, is_unconfirmed: false };
                self.reads.push(read, commit, &mut self.rounds)
            }
            JobBody::UnconfirmedRead(query) => {
                // A row with a TTL needs our own round, which can begin at once if the row is here.
                let is_unconfirmed =
                    !matches!(&query, ReadQuery::Row(key) if state.has_ttl(key.into()));
                let read = PendingRead { caller, query, deadline, is_unconfirmed };
                self.reads.push(read, commit, &mut self.rounds)
            }
            JobBody::Term | JobBody::FollowerPage(..) | JobBody::Cut(_) | JobBody::Snapshot(_) => {
                unreachable!("the shard answers it, whoever leads")
            }
            JobBody::AlterCluster(_) => unreachable!("metadata changes are for the control group"),
        }
    }

    pub fn propose(&mut self, command: RaftGroupCommand) {
        self.actions.push(TxnAction::Propose(command));
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.txn_leader.bytes_in_flight()
    }

    pub fn bytes_in_flight_for(&self, partition: PartitionId) -> usize {
        self.txn_leader.bytes_in_flight_for(partition)
    }

    pub fn has_keys_in_doubt(&self, state: &RaftGroupState, cx: &Context) -> bool {
        self.time.now(cx).is_some_and(|now| state.has_late_rows_due(now.earliest))
    }

    pub fn held_reads(&self, state: &RaftGroupState) -> HeldReads {
        self.txn_leader.held_reads(state)
    }

    pub fn would_be_stuck(&self, plan: &BatchPlan) -> bool {
        self.txn_leader.would_be_stuck(plan)
    }

    /// Returns whether there are now actions to run.
    pub fn shed_stuck(&mut self, room: usize, state: &RaftGroupState, now: Instant) -> bool {
        let txn_cx = &mut TxnContext { now, state, actions: &mut self.actions };
        self.txn_leader.shed_stuck(room, txn_cx);
        !self.actions.is_empty()
    }

    pub fn has_room_for_batch(&self, now: Instant) -> bool {
        self.vote_window.has_room(self.txn_leader.batches_in_flight(), now)
    }

    pub fn receive(
        &mut self,
        from: RaftGroupId,
        message: Message,
        reads: &mut ReadBudget,
        state: &RaftGroupState,
        now: Instant,
    ) {
        if let Message::Begun { attempt } = message {
            return self.time.note_begun(attempt, &mut self.rounds);
        }
        if let Message::Vote { attempt, .. } = message
            && let Some(wait) = self.txn_leader.vote_wait(attempt, now)
        {
            self.vote_window.on_vote(wait, self.txn_leader.batches_in_flight(), now);
        }
        let txn_cx = &mut TxnContext { now, state, actions: &mut self.actions };
        self.txn_leader.receive(from, message, reads, txn_cx);
    }

    /// Tells two-phase commit the result of an applied command.
    pub fn observe(&mut self, output: ApplyOutput, state: &RaftGroupState, now: Instant) {
        match output {
            ApplyOutput::SweepCutShort => self.expiry_timer = Interval::default(),
            ApplyOutput::Leapt => self.time.note_leap_applied(),
            _ => {}
        }
        self.txn_leader.observe(output, &mut TxnContext { now, state, actions: &mut self.actions });
    }

    /// Returns whether there are now actions to run.
    pub fn on_leaders_changed(
        &mut self,
        new_leaders: &BTreeSet<RaftGroupId>,
        state: &RaftGroupState,
        now: Instant,
    ) -> bool {
        self.txn_leader.on_leader_changes(
            new_leaders,
            &mut TxnContext { now, state, actions: &mut self.actions },
        );
        !self.actions.is_empty()
    }

    /// Sends and proposes everything that could otherwise wait, because leadership is about to be
    /// transferred.
    pub fn flush_lingering(
        &mut self,
        state: &RaftGroupState,
        routes: &mut LeaderRoutes,
        cx: &mut Context,
    ) {
        let now = cx.now.instant;
        self.txn_leader.flush_forgets(&mut TxnContext { now, state, actions: &mut self.actions });
        self.run_actions(state, routes, cx);
        self.entries.stop_lingering(now);
        self.paused_until = now;
    }

    pub fn serve_reads(&mut self, state: &RaftGroupState, raft: &RaftGroup, cx: &mut Context) {
        if !self.reads.has_confirmed(self.rounds.confirmed()) {
            return;
        }
        let time = self.time.read_time(state, cx);
        let locking = self.reads.serve(state, raft, &mut self.rounds, time, cx);
        for (caller, plan, deadline) in locking {
            self.coordinate(Requester::Get(caller), plan, deadline, state, cx);
        }
    }

    /// Returns whether there are now actions to run.
    pub fn tick(&mut self, state: &RaftGroupState, cx: &mut Context) -> bool {
        let now = cx.now.instant;
        self.txn_leader.tick(&mut TxnContext { now, state, actions: &mut self.actions });
        if self.reads.is_waiting() {
            self.reads.refuse_doubtful(state, self.time.read_time(state, cx), cx);
        }
        self.reads.refuse(now, &NotAttempted::unavailable(state.id()), cx);
        self.vote_window.set_round_trip(cx.state.health.round_trip);
        self.vote_window.note_disk_wait(cx.state.wal.oldest_unsynced_wait(now));
        let hot = self.hot_detector.take_due(now, cx.state.config.hot_batches_per_second);
        cx.effects.extend(hot.into_iter().map(Effect::Hot));
        if self.expiry_timer.is_due(now, EXPIRY_PERIOD) {
            let is_due = self.time.now(cx).is_some_and(|now| state.has_expired(now.earliest));
            let expire = (is_due && !cx.defers_to_standby()).then_some(RaftGroupCommand::Sweep);
            let commands = expire.into_iter().chain(self.numbering.reconcile(state, cx));
            self.actions.extend(commands.map(TxnAction::Propose));
            if !self.numbering.conflicts(state, &cx.state.map) {
                self.follow_drops(state, cx);
                self.drops.find_lost_drops(state, cx);
            }
        }
        self.actions.extend(self.time.confirm(state, cx).map(TxnAction::Propose));
        !self.actions.is_empty()
            || self.entries.is_due(now)
            || !self.reads.scans.is_empty()
            // A lone voter's round ends as it begins, with no message that would bring us back.
            || self.reads.has_unserved(self.rounds.confirmed())
            || self.time.now(cx).is_none()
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
        self.actions.extend(commands.map(TxnAction::Propose));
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
        self.time.advance(&mut self.rounds, state, raft, cx);
        self.time.release_votes(&self.rounds, &mut self.actions);
    }

    /// Whether there are actions to run, or a ReadIndex to begin.
    pub fn has_work(&self) -> bool {
        !self.actions.is_empty() || self.rounds.is_wanted()
    }

    /// Whether the end of the round may have an entry to propose, or a ReadIndex to begin.
    pub fn awaits_round_end(&self) -> bool {
        !self.entries.is_empty() || self.rounds.is_wanted()
    }

    /// Takes the next entry to propose, if one is due. A lingering Resolve is due at once if a read
    /// or a batch may be waiting for it.
    pub fn next_entry(
        &mut self,
        state: &RaftGroupState,
        raft: &RaftGroup,
        cx: &Context,
    ) -> Option<Vec<u8>> {
        if cx.state.is_mid_round || cx.now.instant < self.paused_until {
            return None;
        }
        if let Some((leap, time)) = self.time.take_leap() {
            return Some(EntryBuilder::new(&leap).finish(time));
        }
        let is_wanted = !self.entries.is_empty()
            && (self.entries.is_due(cx.now.instant)
                || self.reads.is_waiting()
                || state.has_queue());
        if !is_wanted {
            return None;
        }
        let (time, round) = (self.time.stamp(raft, cx)?, self.rounds.confirmed());
        self.entries.pop(time, round, || self.time.may_date_by(time, &mut self.rounds))
    }

    /// The time for an entry that is proposed apart from the others. It is zero, which leaves the
    /// log's time as it is, if a Leap must come first.
    pub fn time_for_cut(&self, cx: &Context) -> TimeBounds {
        self.time.now(cx).unwrap_or_default()
    }

    /// Runs the actions that two-phase commit has asked for since the last call.
    pub fn run_actions(
        &mut self,
        state: &RaftGroupState,
        routes: &mut LeaderRoutes,
        cx: &mut Context,
    ) {
        if self.actions.is_empty() {
            return;
        }
        let (id, reservation, mut last_begun) = (state.id(), self.numbering.settled, None);
        for action in self.actions.drain(..) {
            if let TxnAction::Propose(RaftGroupCommand::Decide(decide)) = &action
                && !decide.participants.is_empty()
            {
                self.hot_detector.count(state.home_of(&decide.sub_batch));
            }
            match action {
                TxnAction::Propose(command) => {
                    let (command, round) =
                        self.time.schedule(command, state, &mut self.rounds, cx.now.instant);
                    self.entries.push(&command, round, self.rounds.confirmed(), cx.now.instant);
                }
                action => {
                    if let TxnAction::Send { message, is_resend: false, .. } = &action
                        && let Message::Prepare { attempt, .. } = *message
                        && last_begun.replace(attempt) != Some(attempt)
                    {
                        if attempt.is_remote() {
                            let begun = TxnMessage::new(
                                id,
                                cx.id(),
                                reservation,
                                Message::Begun { attempt },
                            );
                            routes.send(attempt.home, begun, false, cx);
                        } else {
                            self.time.note_prepare_sent(attempt, &mut self.rounds);
                        }
                    }
                    if let Some(action) = self.time.check_vote(action, state, cx) {
                        run_action(action, id, reservation, routes, cx);
                    }
                }
            }
        }
    }

    /// Answers everyone who still waits, and points them to `leader`.
    pub fn step_down(
        mut self,
        leader: Option<NodeId>,
        state: &RaftGroupState,
        routes: &mut LeaderRoutes,
        cx: &mut Context,
    ) {
        let (now, id) = (cx.now.instant, state.id());
        self.txn_leader.resign(leader, &mut TxnContext { now, state, actions: &mut self.actions });
        for action in self.actions {
            if let Some(action) = self.time.check_vote(action, state, cx) {
                run_action(action, id, self.numbering.settled, routes, cx);
            }
        }
        let refusal = NotAttempted::not_leader(id, leader);
        self.reads.refuse(Instant(u64::MAX), &refusal, cx);
    }

    fn coordinate(
        &mut self,
        requester: Requester,
        plan: BatchPlan,
        deadline: Instant,
        state: &RaftGroupState,
        cx: &Context,
    ) {
        let txn_cx = &mut TxnContext { now: cx.now.instant, state, actions: &mut self.actions };
        self.txn_leader.submit(
            requester,
            plan,
            node_time(cx).at(cx.now.instant).latest,
            deadline,
            txn_cx,
        );
    }
}

#[inline(always)]
fn run_action(
    action: TxnAction<Requester>,
    from: RaftGroupId,
    reservation: u64,
    routes: &mut LeaderRoutes,
    cx: &mut Context,
) {
    match action {
        // Only a leader that has stepped down comes here with one.
        TxnAction::Propose(_) => {}
        TxnAction::Send { to, message, is_resend } => {
            let txn = TxnMessage::new(from, cx.id(), reservation, message);
            routes.send(to, txn, is_resend, cx);
        }
        TxnAction::Refuse { caller: Requester::Batch(caller) | Requester::Get(caller), late } => {
            let is_led = routes.is_led(late, cx.now.instant);
            cx.refuse(caller, if is_led { BUSY } else { NotAttempted::unavailable(late) });
        }
        TxnAction::Reply { caller: Requester::Batch(caller), response } => {
            cx.reply(caller, response)
        }
        TxnAction::Reply { caller: Requester::Get(caller), response } => {
            let response = match response {
                Response::Final(Ok(mut receipt)) => Response::Row(receipt.reads.remove(0)),
                Response::NotAttempted(refusal) => Response::NotAttempted(refusal),
                // A get changes nothing, so its outcome is never unknown.
                _ => Response::NotAttempted(NotAttempted::unavailable(from)),
            };
            cx.reply(caller, response);
        }
    }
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
